# A lapsed mount's LMDB reader mixed transactions

**Found by** a tester. One read transaction gave a later commit's value, with no error, after its daemon had been stopped for 33 s and another mount had written the database.

**Cause.** A lapse refuses the reads of a file whose own lock is lost. LMDB locks only its lock file, which a transaction touches as it begins and ends. So the data file's mapping was filled with pages that the other mount had reused.

**Fix.** While a lost lock on one of LMDB's lock files is held, a fault fails if its file was open at the lapse and has LMDB's number in its first page. The reader gets `SIGBUS`, as it would have at the transaction's end.
Going by the faulting process would have let another program's `sendfile` fill those pages. A data file that a 32-bit program has made is not recognised.

**Test.** `lapsed-lmdb-reader-mixes-transactions`.
