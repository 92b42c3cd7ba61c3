# Crossed renames still stalled daemons that cannot open a file by its number

**Found by** a tester who was attacking [the first fix](crossed-renames-deadlock-in-the-root.md).

**How it showed.** As before, if the writer had renamed its file since opening it, or if the daemons were in a user namespace.

**Cause.** The name that such a daemon keeps for a file was set only by lookups. And one in a user namespace kept none, since it had the capability, which the kernel honours only in the first namespace.

**Fix.** A rename moves the kept name, and a daemon keeps names unless a trial shows that the kernel lets it open by number.

**A wrong guess.** The first fix went by the capability and the id map. A second tester showed that this misses a namespace that maps every id, and a seccomp filter. One that refuses `unshare` had been harmless until [the next fix](commit-shows-a-watcher-an-open-of-the-root.md).

**Cost.** A daemon in a user namespace keeps one name for each cached file.

**Tests.** `crossed-renames-of-moved-files-deadlock`, `crossed-renames-deadlock-in-a-user-namespace`, `crossed-renames-deadlock-under-a-filter`.

**Still open.** If the kept name has gone, and the daemon may not read the writer's descriptors either, the root is the only way (`crossed-renames-of-relinked-files-deadlock`).
Giving up on the lock after some seconds would end that. It was not built: the same timer would run in an outage, and then fail an untraced program's next write with `EINTR`.
