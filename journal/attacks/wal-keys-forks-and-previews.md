# Attacks on SQLite's WAL mode, encryption, forks that mount, and previews

Somebody who had built none of these tried them on real mounts, between 054c9626 and ef043ffe. Each scene ran once, unless a number is given, with a debug build on three cores of a busy machine.

## Found

- **A reader missed a synced commit in WAL mode, and saw it later** (`wal-reader-misses-a-synced-commit`). The writer's mount had died between the sync and the unlock, whose failure SQLite ignores. So the editor was not recorded as ahead, and counted until its writer was struck off.
  It came by itself in 3 of 8 histories with kills. Fixed. That case then held, as did its forms with a plain kill, `SIGTERM`, `umount -f` and a restart, and six more histories with 965 synced commits and 454 kills.
- **A reader that may not write failed beside a healthy lone writer**, with `SQLITE_READONLY_RECOVERY` (`wal-read-only-reader-joins-a-lone-writer`). Fixed.
- After `tarn rekey`, the next `tarn copy` said that its target "exists already", and not that it has another key. Fixed.

My first four cases for the missed commit cut the writer off before or during its sync. The reader or the writer then mostly waited, as it should. What worked was to stop the writer itself, just before its unlock.

## The record, for WAL mode

The project's own transfers keep six connections open, so they seldom meet a first or a last connection. Here a program on each of three mounts (plain, cached and with `--restart`) opened the database, made one to three transactions and closed it, or exited without closing.
A fifth were in runs. A judge checked each read's total, that it had every surviving commit which had returned before it began, and that nothing was lost which had been synced or read elsewhere.

| Histories | Commits | Faults | Result |
| --- | --- | --- | --- |
| Calm; with `locking_mode=EXCLUSIVE`; with killed programs; with upgrades | 1,210 | | Held, with no error |
| With a read-only mount | 274 | | No wrong answer. It also gets `SQLITE_CANTOPEN` while there is no log, since it cannot make one. |
| With restarts | 267 | 24 | Held |
| With killed mounts, eight | 1,681 | 742 | The missed commit. No total was wrong, and only unsynced commits were lost. |

These held in scripted scenes: a kill after each kind of checkpoint with `synchronous=OFF`; `SIGTERM` and `umount -f` with unsynced commits; a log of 15,000 frames; `VACUUM`; a renamed or removed directory; copies of the three files; a fork; an outage of 50 s; and 75 s of idleness.
A snapshot's mount and one with read-only keys take no locks, so SQLite says "database is locked" there in any journal mode, as it did before.

## What held

| | What was tried |
| --- | --- |
| Encryption | A new key, and then rollbacks, forks of points, `--fork-of` with two keys, copies, a detach, destroying the parent and read-only keys: each volume opened with just the key that it should. A parent's later pack in the place of its fork's gave `EIO`. |
| `--fork-of` | The PUT of the pin or of the head was held, or its reply lost. Meanwhile the snapshot was deleted and collected, the fork destroyed, the daemon killed, restarted or ended, a second mount or a twin started, or 35 s passed. In 38 scenes no write was confirmed early or lost. |
| The shared template | Four forks read at once while one was killed and one paused. Siblings rewrote the same files, the cache was damaged, and another store took the first one's address and names. No byte was wrong, and with a key none was in the clear. |
| Previews | A watcher looked at each name that it heard of, while two mounts made random changes, in runs or not. After each `tarn catch-up` it believed the true tree: in 464 rounds, with kills of one or all other mounts, cuts, pauses, upgrades and restarts. |

While the reply to a new fork's head is late and another mount has taken over, the first takes the store for one that was put back to an earlier copy. It recovered each time.

## Read, and not run

- **The keeper that serves a guest without privilege** makes sockets with that user's effective id, and so with no capability. It takes a filter's descriptor only from that user's processes. A guest that lies about its child can have any process counted as a member, which only weakens its own run's gate.
  Its sockets are made in the keeper's cgroup, so a firewall that goes by the guest's does not see them.
- **`committer_of`** gives a run only commits of files that no outsider has open. I found no way for an outsider's confirmed write to be among them.
- **The shared cache's names** rest on the endpoint. A tenant of the agent or of the CSI driver cannot choose that, a proxy or an authority.

## Not tried

Encryption on Azure or with a fast log, a watcher on a lapsed or dormant mount, trees of watches that grow, and WAL mode as an ordinary user or with another SQLite than 3.40.
