# After a rejoin, lost writes failed other programs' `chmod` and `setxattr`

**Found by** a developer who was working on related bugs, and first recorded in f047177b.

**How it showed.** A mount lapsed while a file had staged writes, and rejoined. Until their descriptor was closed, every change of that file's attributes on that mount failed with `EIO`.

**Cause.** Such a change is [part of the file's commit](attributes-overtake-their-bytes.md), and writes from an earlier life can never be committed.

**Fix.** Another program's change is then stored by itself. The writer's own still fails, since it would describe the old bytes.

**Cost.** None. A caller that cannot be told from the writer still gets `EIO`: if the daemon cannot see it, or if the last write came from a mapping or from a thread that has ended.

**Why no fix is possible** for a caller outside the daemon's pid namespace. Its pid is 0 (`fuse_get_req` in `fs/fuse/dev.c`), and `fuse_do_setattr` in `fs/fuse/dir.c` adds a lock owner only to a change of size.
So the writer's call and that of its user's other programs send the same SETATTR. To allow the writer's would have `make` take the old bytes for new, so both fail.

**Test.** `lost-writes-refuse-attributes-after-a-rejoin`. `unseen-lost-writes-refuse-times` shows what is left.

**Attacked.** The lost writes were a rewrite with `O_TRUNC`, by a thread that had ended. Another program's `chmod`, `chown`, `utime`, `setxattr` and `removexattr` all worked, and the
old bytes stayed. Under a daemon in another pid namespace its `chmod` does get `EIO`, [unless it only takes permissions away](writers-chmod-publishes-half-a-rewrite.md).
