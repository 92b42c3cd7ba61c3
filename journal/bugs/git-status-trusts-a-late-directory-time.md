# A directory's time showed another mount's change a second late

**Found by** the first hunt, at ae38934.

**How it showed.** After a `mv`, `rm`, `ln` or `mkdir` that nobody synced, other mounts listed the change at once, but showed the old time and link count.
`git status` with `core.untrackedCache` left out a name, `make` skipped a target, and `tar` failed.

**Cause.** Tallies take no lease, so only a close, an fsync or the next stored batch brought them.

**Fix.** A `stat` of a directory takes the lease that a listing takes, which brings every batch that changed its names, and so their tallies (`fuse/src/adapter/attributes.rs`).
The kernel asks in the same way for each check of permissions on a path, and to take the lease for those would make writers in one directory take turns. So a mount that lacks
the lease first looks in `/proc`, and does without if the call is no `stat`, or if the caller's kernel stack, which only root may read, shows such a check. In doubt it takes the lease.

**Cost.** Four mounts each made directories in one shared parent, with a `stat` after each. These are rounds per second on each mount, from single runs on a busy machine, of a release build before and a debug build after.

| | before | after |
| --- | --- | --- |
| `stat` of the new directory | 3,600 | 3,100 |
| `stat` of the shared parent | 4,100 | 250 |
| either, under daemons that cannot see their callers | 1,600 | 190 |

A call that takes the lease also waits, as a listing does, for a stalled mount that holds a name there. Under a daemon that cannot inspect its callers, that is every call that passes through.

**Test.** `git-status-trusts-a-late-directory-time` and `directory-time-is-never-late`.

**Attacked.** A mount that had just made names in the root and in a busy directory was paused. Under a daemon with root, the calls of another mount waited for at most 1.6 s, and none failed.
