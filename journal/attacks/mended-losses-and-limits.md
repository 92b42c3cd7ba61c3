# Do the mended losses and limits hold?

A tester who had written none of the code attacked the changes from e8bb45e8 to 382928d9, on two cores. Each find but the last two is one that e8bb45e8 does not have. Each mended one held when it was run again on the fix.

| Case | What it showed | Outcome |
| --- | --- | --- |
| `touch-and-chmod-date-a-later-commit-back` | A plain `touch` passed for a chosen time once the ctime had moved, so `make` missed the new bytes | Mended |
| `other-mounts-utime-is-lost-to-a-rewrites-commit` | A time that was set and then put back was lost | Mended |
| `frozen-mounts-later-fsync-waits-for-a-stalled-one` | A mount took its own freeze for an outage, and a directory's `fsync` later waited 28 s | Mended |
| `forked-workers-plain-read-fails-its-parents-fsync` | A child's `preadv` into ordinary memory failed 6 to 17% of its parent's `fsync`s | Mended |
| `run-without-a-terminal-stops-for-good` | A command's own `SIGTSTP` stopped it | Mended |
| `capped-write-holds-up-its-directory` | One `write` of 32 MiB took 158 s, and a rename behind it held the directory | Mended, so calls of many MiB exceed a cap again |
| `stopped-mounts-stat-misses-another-mounts-append` | The checker had seen this once. It showed in 6 runs of 6 | Mended |
| `rejoin-saves-a-stopped-mounts-stores` | A store that a stopped mount would refuse is saved after `tarn rejoin` | **Open** |

## Held

Each of these ran once.

- **Earlier stores:** 14 kinds of change beside five kinds of own mapping, 24 MiB of stores on a slow store, and an upgrade of either mount.
- **gVisor:** ten kinds of append, from two sandboxes beside outsiders on both mounts.
- **fanotify:** marks by descriptor and from another mount namespace. Nine kinds of event were held or not just as inotify's are.
- **Deadlines:** four cuts from the other mounts, and four kinds of failing PUT, beside others' checkpoints. Every call ended within 50 s.
- **Locks:** 180 waiters on three mounts kept a count right under `flock`, `fcntl` and OFD locks, through signals, an upgrade and a pause.
- **Handles:** `ENFILE` came at 108,135 files and 635 MiB, and made no file. Another user worked on, also through an upgrade.
- **Tables:** for 70 s, every `lstat` of two users matched the real call's, beside two mounts' changes of names, modes and sizes.
- **Renames:** 48 threads on three mounts, with failing renames, kills, an upgrade and a pause, left every name where it should be.
- **Reads from peers** beside a killed and a frozen mount, and **the root's first use** on nine kinds of mount.

## Costs that stay

- A time that is chosen during a rewrite is that of the old bytes and of the new. If it is the present, as Node's `utimes` may give, `make` can miss the new ones. That is from reading.
- After a real outage, each mount's first rename of a directory waits for any stalled mount, however much later it comes. That took 29 s.
- Since 584d33b6, 400 reads of 1 MiB that wait for one pack hold up their user's other large reads. One of a file in memory took 40 s, and 13 ms before.
- A batch with no terminal is stopped by its own `SIGTSTP`, as in e8bb45e8. The manual does not say so.

## Not tried

A purge's last check, the turns at the disk cache, slow handshakes, and the later marks for appends and for a lone mount's drafts.
