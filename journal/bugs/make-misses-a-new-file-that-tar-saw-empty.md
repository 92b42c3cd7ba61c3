# `make` misses a new file that `tar` saw empty (open)

**Found by** a tester of the clients and connectors.

**How it showed.** A job had written a new file and not yet closed it, when `make` on another mount archived it. After the close `make` called the archive up to date, though it had the file as empty.

**Cause.** `blank.rs` lets a new file keep the time of its last write unless it has been opened or read, on the ground that nothing is built from a `stat`. But `tar` does not open a file of size 0.

**Test.** `make-misses-a-new-file-that-tar-saw-empty`, which is expected to fail.
