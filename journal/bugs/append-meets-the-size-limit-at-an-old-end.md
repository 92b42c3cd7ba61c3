# An append met the size limit at an old end

**Found by** a tester.

**How it showed.** A program under `ulimit -f` appended to a log that another mount kept truncating. Once all that it had ever written reached the limit, a record was cut in half.

**Cause.** The kernel applies `RLIMIT_FSIZE` at the end that it knows, and a commit was passed on only to kernels that had the file open for reading.

**Fix.** A commit that shrinks a file is announced as a new mode is, so every kernel that has it open takes its attributes. Passing every commit on to appenders would have made each mount of a shared log ask for a lease at every other's `fsync`.

**Cost.** After a mount has shrunk a file that others may know, its next closes wait for that round.

**Test.** `append-meets-the-size-limit-at-an-old-end`.
