# An attack on the wait for mappers

Somebody who had not written it tried [the wait for mappers](../stalled-mappers.md) on real mounts, with three fixes to writes beside mappings, and read the tests that those had changed.
The build before them was the control. Each scene ran once, on a busy machine, unless a count is given. Nothing that a close or an `fsync` had confirmed was lost, but for [the known reads](../bugs/unseen-read-into-mapping-lost.md#a-second-reading).

## What was found

| Find | Outcome | Case |
| --- | --- | --- |
| A write or a truncation that was killed while it waited went on all the same. Its commit cost the stalled mapper its staged stores, with `EIO`. | Fixed: it fails while that mapper is suspended. | `killed-write-overtakes-a-stalled-mapper` |
| After an upgrade between a write and its close, the close did not wait, and a paused mount's mapping showed the old byte: 3 runs of 3, and on the control. | Fixed: an heir asks once. | `upgrade-lets-a-close-pass-a-stalled-mapper` |
| A write-back that waits goes on after an outage of over 40 s. The mapper loses its staged stores, with `EIO`. After an outage of 10 s nothing was lost. | Open. | `long-outage-lets-stores-overtake-a-stalled-mapper` |
| With no fault, a close took 11 to 17 s beside a program that kept storing to 64 MiB of the file, where the control took 4.9 s. With 4 MiB both took 0.1 s. Each was timed four times. | Open. The question is repeated every 0.5 s, and each repeat starts another answer. To pass over one that is being answered may help. | None, since it would be timed. |

## What held

- **Two mounts changed one mapped file for 12 s**, each storing and then calling `ftruncate`, `msync`, `munmap`, `close`, an unlock, `fallocate` with `utime`, or a synchronous write. No store was lost, no call failed, and none took over 0.12 s.
- **`O_TRUNC` with `O_APPEND`:** 85 seeded histories of appends of up to 9 MiB, truncations, `fallocate` and another mount's appends, 60 of them under a quota of 12 MiB, matched a model. We printed the sizes for 40, and each short write had come within 1 MiB of the quota.
- **While a write waited**, `stat`, `cat`, `ls`, `flock`, another mount's append and other files did not. A `cp` of the file on the writer's mount did, and so did `tarn upgrade`, which lost nothing.
- **A fork** of a mapped file could be written and synced at once. So could a file whose mapper had unmapped it, been killed or fallen dormant before its mount was paused, apart from that suspension's 1.7 s.
- **A worker vanished with its files mapped, and each job ran again elsewhere.** All gave right answers, and no error that the control did not give. The wait is the price:

| The job | Seconds | The control |
| --- | --- | --- |
| `cc`, with either linker, if the old output had been synced; a removal first; a rename over it | under 2 | under 2 |
| `cc`, if the old output was still empty, since a linker removes only one that has bytes | 32 | 1.8 |
| `cp` over it | 32 | 1.6 |
| SQLite with a rollback journal and `mmap_size`, beside an idle connection | 32 | 2.0 |
| SQLite in WAL mode, and LMDB | Refused at first, and right after 32 | The same |

The bound on readers' memory and the fix to synchronous appends were not attacked.

## The changed tests

| Test | Verdict |
| --- | --- |
| `dirty_mappings.py`, `many-stores-hide-another-mounts-write` | As strict. A close that returns early is still judged before the fault ends. |
| `outage_stores.py`, `outage-loses-revoked-stores`, `outage-stores-conflict-only-by-value` | The same assertions. The other mount now stages before the pause, so the old order went untested, and that is where the third find was. They sleep 6 s for its commit, and would pass idly if that came later. |
| `stale-pages-behind-a-held-page` | **It had become weaker.** It looked after 6 s, and no longer at the close. But no close waits for a read-only mapping, so that is back as a third scene. |
| `short-stall-loses-stores-beside-other-bytes` | Stricter, by a second scene. |
| The other two `short-stall-*`, `staged-pages-take-in-another-mounts-bytes` | As strict, but a clash now has the later value, as the wait implies. `outage-stores-conflict-only-by-value` still has one that fails. Only the first file is written during the pause, and the rest just after. |
| `scattered-changes-over-deleted-fragments-stall-a-mount` | Stores are no longer overtaken there, as the wait implies. Their bound on processor time stays. |
| `waiting-write-hides-new-size` | The same assertions. With `O_RDWR`, its `sendfile` makes a mapper, and its own close would keep the mount paused. We did not show that it still fails without its fix: both forms hold on a8b8603e. |
| `append-loses-a-read-into-a-former-last-page` | Only its text changed. |

## Why `slow-looks-keep-a-mapping-readable` can fail

Its first wait of 10 s includes the program's start, `open` and `mmap`. Those and the fault are seven looks of 1 s, and took 7.1 s in each of nine runs, on the control too.
A page's term leaves only 0.4 s beyond such a look and a revocation. So one short starvation revokes the pages, and the next fault takes several more looks.

| What we added | Outcome |
| --- | --- |
| One pause of the daemon for 0.4 s, 6.5 s in | The first wait passed 10 s, and the case failed. |
| The same, 9 s in | Waits of 5.4 and 3.0 s. It held. |
| The same, every 6 s | Several waits passed 10 s. |
| Looks of 1.15 s | The first wait took 8.1 s, and the rest none. |
| Looks of 1.25 s | Every wait took over 6 s. |

The bytes were right whenever they came. The failure that was seen left no logs, so this is a cause that suffices, and not proof that it was that one. The case is unchanged. It needs cores of its own.
