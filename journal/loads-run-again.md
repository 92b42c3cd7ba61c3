# The loads that gave way, run again

An independent hunt had pushed e47d27c6 until it gave way. We ran those loads again, and at twice the size where three cores allowed.
Several loads shared those cores, the build had no link-time optimisation, and each ran once unless a count is given. So **the times are rough**. The store took 20 to 80 ms.

| Load | In e47d27c6 | Now | At twice the size |
| --- | --- | --- | --- |
| Files of 1.6 to 3.3 MB from 25 mounts of 14 threads, for 12 s | 930 MB in the lanes, closes of 13 s, a steward of 1.2 GB | 114 MiB, a median close of 5 s, 268 MiB | 28 threads: 107 MiB, 7 s, 324 MiB |
| Files of 3 MiB from 8 mounts of 12 threads, on links of 80 Mbit/s | `EIO` | [No error](lanes-backlog.md), as measured then | 24 threads: no error |
| The same with files of 900 KiB | | No error in 5 runs of 5, with 11 stewards in each of three | At 40 Mbit/s: no error, with [waits of up to 69 s](bugs/slow-checkpoint-fails-a-suspended-mounts-save.md) |
| A mount at 80 Mbit/s after all mounts of e47d27c6 have crashed | None succeeded | It mounts, with 1,674 MiB in the lanes | And with 3,468 MiB |
| An exit with 96,000 `fcntl` locks | Not tried. Before [its fix](bugs/exit-with-many-record-locks-takes-their-square.md), 24,000 took over nine minutes. | 49 s, while another program's saves took at most 0.4 s | [`ENFILE`](memory-budget.md) |
| An exit with 106,800 `flock`s, in an outage of 22 s | Without an outage, stalls of 22 to 113 s | No save waited beyond the outage | `ENFILE` |
| `tarn upgrade` beside 106,800 written files | Stalls of 26 to 63 s | **It gives up** after 17 s. Saves took at most 1.2 s. | `ENFILE` |
| `SIGTERM` beside written files | 50,000 in 30 s | | 100,800 saved in 47 s |
| A restart beside written files | 20,000 closes took 50 s | 24,000: the heir serves in 2 s, and the closes take 8 s | 64,000: 4 s of processor time for the heir, [against 204](bugs/restart-beside-many-written-files-takes-their-square.md) |
| Snapshots of different states, of 20,000 files | An unmount took 60 s with 1,000, and `tarn gc` 69 s with 300 | 1,000: unmount 8 s, `gc` 18, purge 32, `fsck` 39 | 2,000: 24, 22, 49 and 62 s |
| An import of one wide directory, in processor time | 131 s for a million names | 21 s and 614 MiB | 44 s and 1,156 MiB |

Not run again: five mounts on links of 100 Mbit/s, a mount that is paused beside a store of 2 MB/s, other mounts' closes beside 20,000 mapped files, and the merges.

## What is left

- **A daemon that records its state for an heir can pass 1 GiB.** With `--restart` and 106,800 written files, it peaked at 1,138 MiB during the upgrade. The budget does not count that record.
- **An upgrade must save every written file within its patience**, and so is refused beside tens of thousands. `sync -f` first should avoid that.
- **Snapshots still cost a few requests each**, 16 at a time. `tarn detach` reads a fork's snapshots one after another, index and all. That is from reading.
- **An import's memory grows with its widest directory**, by about 570 bytes for each name.
- **Mapping a file and storing to it took 1.4 to 3.6 ms of the daemon's processor time**, and more in programs that had mapped more files. We did not trace that.

## The search for work that grows with its square

We read every place in the daemon that joins a future for each of something, or walks all open files. Four squares were mended: the two bugs linked above, [waiters for one lock](bugs/many-waiters-for-one-lock-take-their-square.md), and a sort of all open files for each write once memory was full.
Three remain, by reading alone. An heir records its whole stop once for each mapped file whose twins it lacks. Each unlock of a SQLite database looks at all writable handles. And each close that ends an `fcntl` lock looks at all files with uncommitted writes.
