# A read-only mount point refused a new owner

**Found by** a tester of others' leads.

**How it showed.** With the daemon's own mount point made read-only beside a writable bind mount, a file's new owner was still refused an `fchmod` 10 s after another mount's `chown`.

**Cause.** The daemon locks an inode, and gives the kernel its attributes, by a `chown` that changes nothing. That gave `EROFS`, which was ignored.

**Fix.** After the first `EROFS`, such calls go through a private second mount, or without root through a writable mount point that the caller can see. Only the first way has been tested.

**Cost.** A second mount for each such call, on those mounts and with `--read-only`.

**Test.** `read-only-mount-point-refuses-a-new-owner`.
