# A read of a program's own unlinked file gave `ESTALE`

**Found by** a tester who was checking the promises, and first recorded in 0188449d.

**How it showed.** A program had unlinked its open file, and its mount was away for over 30 s, after which the file may be reclaimed. A read gave `ESTALE`, which says that another mount
removed the file, and that its name is worth another try.

**Cause.** A missing inode gave `ESTALE` to every request, since that makes the kernel look a name up again.

**Fix.** A request about the bytes of an open file has no name to try, and gives `EIO`. `fstat` and `fchmod` still give `ESTALE`: the kernel sends them without the handle, just as it sends the calls that take a path.

**Cost.** None.

**Test.** `own-unlinked-file-gives-estale`.

**Attacked.** `write`, `fsync`, `ftruncate`, `fallocate`, `sendfile` and `SEEK_DATA` give `EIO` too. `SEEK_END` gives `ESTALE`, as `fstat` does.
