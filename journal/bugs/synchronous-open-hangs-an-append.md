# A synchronous append never returned after somebody opened its file with `O_DSYNC`

**Found by** a developer who was attacking [another fix](own-append-shows-zeros.md). f13bc70f has it too.

**How it showed.** Two mounts appended to a log in several ways. Within minutes one `write` hung for good, and so did every `stat` of the file on its mount.

**Cause.** Beside a handle that writes through the kernel's pages, [the size rises only under the file's lock](switched-append-shows-the-wrong-record.md). A request that has the lock says so, but did that only if such a handle
was open as it began. A synchronous append corrects the size after its commit, if another mount has moved the end. When the handle was opened during that commit, the correction waited for the lock that its own caller had.
The watch for deadlocks took the open WRITE for a reason to wait.

**Fix.** A sync, a SETATTR and a seek to the end always say that they have the lock. A call such as `fsetxattr` is still looked at only if the handle is open already, since that is slow. In this race it fails with `ESTALE` after about 8 s (`synchronous-open-fails-a-change-of-attributes`), which is still open.

**Cost.** One small allocation for each open file that has such a call.

**Test.** `synchronous-open-hangs-an-append`.
