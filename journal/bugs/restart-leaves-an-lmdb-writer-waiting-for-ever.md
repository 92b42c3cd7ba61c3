# A restart leaves an LMDB writer waiting for ever

**Found by** a tester of the clients. It shows on f13bc70f too.

**How it showed.** A daemon with `--restart` was killed while one process held LMDB's write lock and another waited for it. The first got `SIGBUS`, the second waited until it was killed, and until then every `mdb_env_open` gave `EIO`.

**Cause.** The kernel writes the mapped lock file back after 30 s, or at a stall. Nobody syncs that file, so its page stayed staged, the kill lost it, and the heir refused it. The kernel cannot mark a dead holder's mutex in such a page, and so wakes nobody.

**Fix.** What is written back to a lock file is committed before the kernel is answered, as the stores to a closed file's mapping are (`fuse/src/files/logs/unattended.rs`).

**What is left**, by reasoning. A kill between that write-back and its commit still loses the page, and in a stall the commit waits until the mount is back.

**Cost.** One small commit whenever the kernel writes a lock file back. It was not timed.

**Tests.** `restart-leaves-an-lmdb-writer-waiting-for-ever` and `restart-that-loses-lmdbs-commits-leaves-a-writer-waiting`.
