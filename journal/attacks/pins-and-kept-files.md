# An attack on the refusal of direct reads, and on the daemon's own descriptors

Somebody who had not written them asked whether five fixes harm programs that do nothing unusual: [the refusal of direct reads](../bugs/unseen-read-into-mapping-lost.md#the-refusal), [the daemon's descriptors](../bugs/forced-unmount-leaves-mappings-stale.md),
the refusal of pages after a loss, [the sentinel's kill](../bugs/many-stores-hide-another-mounts-write.md) and [the commands' lease](../late-puts.md). The control was b7901267. All ran on three crowded cores, and once unless a count is given.

## What was found

| Find | Outcome | Case |
| --- | --- | --- |
| A watcher heard a second `OPEN` and `CLOSE_NOWRITE` for any file that had been mapped for 2 s. | Fixed. | `watcher-hears-the-daemon-open-a-mapped-file` |
| A thread read with `O_DIRECT` into ordinary memory, while another stored to a mapping and mapped it again. 31 syncs of 100 gave `EIO`, and 43 with `preadv`. | Fixed. | `harmless-read-fails-a-mappings-fsync` |
| A buffered read through io_uring into a mapping pins nothing, but 8 syncs of 100 gave `EIO`. | Fixed: an entry counts only if its descriptor can pin, has been closed, or is registered. | The same. |
| Once in 60 crowded runs, `unseen-read-into-mapping-lost` lost bytes in silence, in just the five scenes that trust a source whose daemon says that it saves such reads. A daemon went on saying so after its unmount, when another mount can have its device. We infer that this was the cause. | Fixed: it stops as its mount ends. One that is paused then still says so. | `unmounted-daemon-still-vouches-for-its-device` |
| A process with an idle context of AIO and an `O_DIRECT` descriptor on a disk gets `EIO` whenever a dirty page is dropped, as by `mmap`, `ftruncate` or a rename. | Left, and now listed as a withdrawal. Nothing shows AIO's reads in flight, and the other choice is a silent loss. | |

**The watcher.** Three ways were weighed, and only the last was built:

| Option | Why not |
| --- | --- |
| Undo the fix | A mapping would show old bytes for ever after `umount -f`. |
| Keep no file that is watched | A later watch would still hear the close, and a watched file would have the old bug. |
| Take the descriptor from fanotify | Chosen. The kernel raises no event for those, nor for an open that a listener refuses. So one thread opens each file on the private mount, and another takes the event's descriptor and refuses that open. |

The listener lasts only for one round of opens, so that nobody who opens a kept file through `/proc` can wait for it. A kernel without fanotify's permission events keeps no file.

**The reads.** The look suspected every page when it could not see a read's buffer: a running thread shows no arguments, and a vector is gone once the call has returned. But only a read that began before the write-back can have pinned its pages, and one that has ended has left its bytes there.
So the look waits for the thread's count of reads to rise, for up to 0.2 s, or 10 ms of its processor time. It does not wait for a thread that may be waiting for the write-back itself. By reasoning, a `preadv` from another FUSE filesystem is therefore still suspected needlessly.

That also saves bytes. A read of 4 MiB from a disk into a mapping raced with another `mmap`, for 25 s:

| Build | `preadv`: right, `EIO`, lost in silence | `pread`: the same |
| --- | --- | --- |
| b7901267 | 63, 0, 1 | 63, 0, 2 |
| With the refusal | 1, 14, 0 | 1, 14, 0 |
| With the wait | 15, 1, 0 | 1, 15, 0 |

The case for those reads needs a disk and a processor that answer within that wait, so it is among the long ones.

## What held

- **Two processes each** of SQLite with `mmap_size`, in WAL mode and with a journal, and of LMDB with and without `MDB_WRITEMAP`, across an upgrade. So did gold with threads, whose output is mapped.
- **Threads that read** by `pread`, `preadv` or io_uring from Tarn into ordinary memory, or by the first two from Tarn or a disk's cache into the mapping. A ring's read from Tarn into a mapping that is dropped gives `EIO`, as the manual says.
- **`umount` and `tarn umount`** just after a mapper had ended, four times each, `umount -l` beside one, and a remount for reading. Each daemon ended. A mount fell dormant after its mapper had ended.
- **The fixes' seven cases** and `msync-spoils-a-direct-read-into-its-mapping` each held 20 times of 20, with 12 or more cases at once. That one also did on the control, with half the processor time.
  With its daemon stopped four times for 1.5 s, it failed 4 runs of 5 both before and after the wait, and 2 of 5 on the control, which lost the bytes in silence. One of those eight failures was a needless `EIO`.

The commands' lease and the refusal of pages after a loss were only read, besides their cases. Neither lld nor mold was tried.

## The withdrawals

| Withdrawal | Verdict |
| --- | --- |
| `EAGAIN` for a write lease | Kept. It is the error that every user of leases must expect, and loses nothing. |
| No pages for a later program beside an earlier reader | Kept. It needs a loss first, and ends at the next commit. But a mapper is refused by `SIGBUS`, and only the daemon's log says why. |
| The sentinel's kill | Kept, since the other choice is old bytes. But it can cost an operator: after a pause of 36 s beside a run's 8 MiB of dirty pages, a mount with only `--rejoin` was dead. With `--restart` too, the run ended with 125 and the next succeeded. The manual now advises both, and `--rejoin` should perhaps imply it. |
