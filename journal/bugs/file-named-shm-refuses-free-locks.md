# A file named -shm refused free locks

**Found by** a review of the design.

**How it showed.** Any file whose name ends in -shm refuses a second mount a shared flock, or a lock on other bytes.

**Cause.** The suffix alone confined every lock on a file to one mount.

**Fix.** Only an `fcntl` lock within bytes 120 to 128, which are SQLite's, does so.

**Cost.** None.

**Test.** `file-named-shm-refuses-free-locks`.
