# Do repacking, large files, encryption and new keys hold when they are crossed?

Somebody who had written none of these read their code, and then tried them on real mounts, at 9bae2432 and with the fixes below. Each scene ran once, on three cores of a very busy machine.
No byte was lost or wrong, and none was in the clear. All four faults were in `tarn gc --all`.

## Found

| Fault | State |
| --- | --- |
| [It never freed what a snapshot or a fork had kept.](bugs/fleets-collection-misses-what-a-snapshot-kept.md) | Fixed |
| [It passed over an encrypted volume in silence.](bugs/fleets-collection-passes-over-an-encrypted-volume.md) | Fixed |
| [It ended a running copy.](bugs/fleets-collection-ends-a-running-copy.md) | Fixed |
| [It passes over a volume whose collection was killed.](bugs/killed-collection-hides-its-volume-from-the-next.md) | Open |

There were three ways to count what a pin has kept. Only the last was built, and none was timed.

| Option | Outcome |
| --- | --- |
| Follow the pins | Exact, but `tarn status` would read an index for each snapshot and fork. It would also never free what a dead mount's pin keeps. |
| Count it only if there is no pin | A volume that always has some snapshot would never be collected. |
| Count it regardless | Chosen. A volume whose snapshots keep a twentieth of its bytes pays for a pass at every run. |

These are smaller, and have no case:

- `tarn credentials` takes keys that may not list or delete, as `tarn mount` does. Cleanup then fails. Its help said that it tries all that a mount needs, and now says what it tries.
- A token with a control character is refused as "the store is not answering", and one of 100 KB as a silent daemon.
- With no history, a mount of `URL@now` was refused once beside a collection, since that point had just been dropped.
- If a copy's target is collected before the copy has begun to send, the copy can call an object missing. The next run succeeds.
- The key of a fork opens its ancestors' heads, so `tarn list` with that key shows an ancestor as readable or not by the order of the replies.

## What held

| | What was tried |
| --- | --- |
| Repacking, by seed | `repacking-under-faults-keeps-every-byte`: 14 steps of scattered saves and edits of large files, beside one or two collections. They met a killed steward, upgrades, store errors, outages and a quota, with snapshots, forks, copies, points, readers and removed open files to keep. Seeds 1 to 11 held with 1,200 small files, and 1 and 2 with the present 3,000. |
| A collection that dies | It was killed at each of its writes in turn, on an encrypted fork with a snapshot. Those writes landed after another collection and more work. |
| A collection beside a detach or a copy | Each was held at each of its writes, 10 and 7, while both volumes were collected. It finished or failed cleanly, and a second run finished. |
| Sleepers, and the last release | Two dormant mounts woke to right bytes after `--all` had given their packs up. It changed nothing of a volume of 8ceece68 or its fork. That release's mounts of a fork and of a deleted snapshot read on after the parent was raised and collected. |
| Large files, read | 8 seeds of 4 rounds, half encrypted. Two mounts overwrote, truncated and punched a file of 80 to 120 MiB. Five readers then compared it with a local one: forwards, backwards, scattered, mapped and direct. They met caches from none to 1 GiB, store errors, kills, upgrades, outages and collections. Small reads by two forks were also right while their shared cache was being damaged. |
| Large files, written | 24 encrypted files beside kills, pauses, upgrades and outages. Each was a prefix of what had been written, and had all that was synced. Only a kill of its own daemon gave an error. No open scratch file was in the clear. |
| Encryption | A volume with a fast log, `--fork-of` with two keys, heirs, merges both ways, new keys, a fork of a fork, copies of those, detaches and a purge. None of 242 PUTs, and no cache or log, showed the planted text. Eight commands gave status 5 and named the key when it was missing or wrong. |
| New keys for the store | Ten kinds of mount, fstab's and a deleted snapshot's among them, took four sets of keys across upgrades and restarts. No log at the level `trace`, status, command line or cache showed one. In 25 races with an upgrade or a kill, each success was kept. A writer that had waited for 36 s on expired keys lost nothing. Nor did a sleeper whose volume had been given another key. |

## Wrong guesses

- **Three times a program that I started waited for a mount**, since a new process closes its copy of each open file, and that waits for the store. It looked like `EIO` after an outage of 3 s, like `tarn credentials` hanging on expired keys, and probably like an unsteady test when several shared one process.
- **A leak of 16 MB was the hint**, which may be as large as the live bytes. The seeded test had counted it among the packs. It now allows one hint, and holds the rest to the same bound.
- **`URL@now` is the last checkpoint**, and not the last close. So the test collects before it mounts that.
- **1,200 small files were probably too few**, since a visit's pack is emptied for space before four lie on each other. With 3,000, a calm run merged them at the fourth visit.
- The test at first destroyed its volume, which is refused for a minute after a collection has been killed. That is a known issue.

## Not tried

Azure, a store that throttles single keys of a bulk delete, server-side encryption with new keys, the CSI driver, a purge or a rollback beside `--all`, a quota that is reached, and files of gigabytes.
