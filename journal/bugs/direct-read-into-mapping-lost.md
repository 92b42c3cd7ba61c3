# A direct read into a mapping is lost if its file is mapped again meanwhile (partly open)

**Found by** a developer who was working on related bugs, and first recorded in 7af63542.

**How it showed.** A `read` from one mount had a mapping of a file on another for its buffer. That file was mapped a second time during the call, and never got the bytes.

**Cause.** The read pins the pages, and [the kernel drops them](read-into-mapping-lost.md).

**Why it is hard.** `fuse_file_mmap` (`fs/fuse/file.c`) calls `invalidate_inode_pages2` for every direct handle, shared or private, and sends no request, and that takes pinned pages out of the file too.
When the read ends, its pages belong to no file, so marking them dirty does nothing. The target's daemon gets the same requests as if the program had only touched those pages. It
never has the bytes, and cannot even tell that any are missing. What else was weighed:

- *Handles that are not direct* would avoid that drop. But `read` would then use the kernel's pages, and could [return zeros that nobody wrote](../telling-the-kernel.md). And each commit on another mount would still drop them.
- *The source's daemon could write to the buffer itself*, just before it answers. That needs a look at the caller's mappings for every read, at 0.7 ms, since it cannot know what
  other mounts have mapped. A drop between that write and the kernel's own is harmless, but it helps only where the source is on Tarn too, and not for `O_DIRECT` from a disk.

**What we then measured**, on Linux 7.3 and a busy machine. A read was held up by its source, and one thing happened to the mapped file meanwhile:

| Meanwhile | Direct handles | A trial build with none |
| --- | --- | --- |
| Nothing | kept | kept |
| A second `mmap` | lost in one run of two | kept |
| Another mount's commit | lost | lost |
| Its daemon is paused for 4 s | lost | lost |

So other handles would remove one trigger of three. The last cannot go, since a mount that cannot renew its lease must drop every page.

An AIO read from ext4, with an `mmap` before its end, was lost in 51 tries of 60. It never was without that `mmap`, or with the target on ext4. No thread is in a call that names the buffer then, so no look could find it.

The least look that a source's daemon could take is at its reader's call and one mapping. Each took 9 µs, where the whole `pread` took 29. It would be paid for every read, since the daemon cannot know what other mounts have mapped.

**Could the target's daemon hold the drop?** Commit a78d0984 has a trial (`tests/reproducers/pinned_pages_trial.py`). It pauses that daemon over the second `mmap`, after splicing the page into a pipe. Three runs on Linux 7.3 agreed:

| The pinned page is | The `mmap` waits for the daemon | The file gets the bytes | The pipe gets them |
| --- | --- | --- | --- |
| Dirty | yes | no | yes |
| Already written back, as by the flusher | no | no | yes |

- *Holding the write-back* has nothing to hold in the second row. In the first it would hang a program whose read ends only after its `mmap`, as the case's does. A read into pages that are already there sends no request, so its
  thread is not known either.
- *Keeping the page in a pipe* does get the bytes, so we were wrong that the daemon can never have them. But nothing tells it which pages are pinned, or when a read has ended. It would have to keep every page that it has ever
  given to a writable mapping, beyond the kernel's reclaim, and compare them all at each `fsync`, `read` and fault. To keep only those that a thread faulted in during a `read` would pass this case, and still lose a buffer's second use. Not built.
- *Keeping only the pages that are written back* would be enough, by reasoning. A pin for writing dirties its page, so a WRITE of it reaches the daemon between the pin and any drop, and the drop waits for the answer, even across a pause.
  So this is not impossible. But nothing shows when the pin ends, so each page that a mapping has ever dirtied, and each dropped copy of it, would stay in a pipe until the last unmapping. That has no bound, and a user without root has 64 MiB of pipes. Not built.

- *A bounded form of that* was designed, and stopped at its first probe. The daemon would take the pages by splicing each request from `/dev/fuse`, which for a WRITE of 1 MiB needs a pipe of 257 buffers. Without `CAP_SYS_RESOURCE` even root gets `EPERM` beyond 256.
  And all of a user's pipes share one allowance, past which every program of that user gets tiny ones. It would also have to tell a late read from the stores that a truncation has rightly discarded.

**Fix, for a source on Tarn.** Reads from the same mount [were saved already](read-into-mapping-lost.md). The daemon of any other mount now stores the bytes through its caller's mapping before it replies, and reads them back, since that store pins pages too (`fuse/src/files/read/foreign_buffers.rs`).
To look at every reader would take each read to another thread, since that look can block. So a daemon announces each process that asks it for pages of a file that could be mapped for writing, by a shared lock on one byte of `/dev/fuse` (`linux/src/mappers.rs`). Only those and their children are looked at.

**Cost.** One `fcntl` for every read, and two reads of `/proc` more while any other mount of the machine has such a mapping. An announced process or its child pays a look at its mappings for each read from another mount, and a read into such a mapping waits for that mount, even if it is killed.
Each such page fault reads `/proc` once. None of this was timed.

## Reads that no daemon inspects

Such are `O_DIRECT` from a disk, another FUSE filesystem, AIO, io_uring, and a caller that may not be traced.

**Built in dc450a44, and undone.** The target's daemon holds every page that is written back, before it answers that WRITE. A thread opens the file on a private copy of the mount, and gives the pages to a Unix socket by `sendfile`
(`linux/src/own_calls/page_keeper.rs`). A peek shows what such a page holds now, dropped or not. Before a sync, close, release, unlock, rename, `read` or fault, the daemon compares the pages concerned with what was
written back, and stages what differs in a dropped one (`fuse/src/held_pages.rs`, `kernel_cache/late_bytes.rs`).

| What could go wrong | Answer |
| --- | --- |
| The late bytes undo a later `write`, hole or store. | Each marks its bytes in the held pages as overwritten. |
| The kernel zeroes or discards pages when the size falls, which looks like a read. | The mirror records each fall, and held pages are cut there. |
| A `write` through the pages changes them even if it is refused. | Nothing is held while the file is open for synchronous writes. |
| The page was read again before the bytes came, and then stored to. A store of the old byte leaves no trace. | The file reports a loss. |
| Some of the read's pages are no longer held. | If late bytes are found in a file of which any page has been let go, it reports a loss. |

**What failed.** To peek at each page took 280 ms for an `msync` with 64 MiB held, so each socket is now read at once. Holding made a drop, which writes back page by page, 3.6 times as slow.
With 48 MiB dirty, a mapping then showed an old byte after another mount's close. So a run of single pages now has the kernel [send the rest together](many-stores-hide-another-mounts-write.md).

**Cost**, from single runs on a busy machine, with 128 MiB stored and a store of 2 ms. The `fsync` took 0.59 s in place of 0.35. Each later `msync` of one page took 46 ms in place of 5, and a close or an unlock makes the same comparison.
The daemon had about 100 MB and 135 descriptors more, and keeps up to 96 MiB of the kernel's pages. A watcher hears the daemon open, read and close the file.

**Even so**, the bytes were lost in silence:

- if the daemon lacks `CAP_SYS_ADMIN` or `CAP_DAC_READ_SEARCH`. Its open would keep the mount busy, and would need the root's lock, whose holder may be waiting for that write-back;
- if all of the read's pages are let go before it ends. That takes 64 MiB of later write-backs, or eight more drops of those pages, or a new daemon, or the file's last release. Nothing shows when a pin ends, so some bound is needed;
- if its pages were never held: beside a synchronous writer, with no thread or descriptor to spare, or if a revocation finds them with stores as well. Holding those too made it late with 1,500 scattered pages.

A page that was read again before the bytes came shows its old bytes to a mapping until one of the calls above.

**Why it was undone.** The case held, with each kind of drop. But a tester of the fixes found that it broke programs which had worked, with one mount and no fault:

- A held page that has changed may still be the kernel's, and the daemon dropped it to find out. The next read had pinned it by then. Beside a thread that synced, about 100 of 10,000 `O_DIRECT` reads were missing
  from the mapping, and `fsync` gave `EIO` (`msync-spoils-a-direct-read-into-its-mapping`).
- The daemon's open broke a write lease, so a program died of `SIGIO` at its own `msync` (`msync-breaks-its-own-programs-lease`). A look at `/proc/locks` mended that, but one took 39 ms, and a revocation was then late with 12 MiB dirty.
- With 32 MiB held, 200 opens and closes took 4.95 s in place of 0.04.

A second attempt must tell a dropped page from a living one without dropping it. Only a later READ of its place proves that, so it could stage only those, and ask `cachestat` about the rest.

[Another entry](unseen-read-into-mapping-lost.md) shows why no such attempt can be complete.

**Tests.** `direct-read-into-mapping-lost` and `read-into-another-mounts-mapping-outlasts-every-drop` hold, as do the two above. The other reads are now [refused](unseen-read-into-mapping-lost.md#the-refusal).
