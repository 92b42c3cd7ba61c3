# Cases that no daemon can mend

A listed case may end without holding in only two ways. Either the same calls do the same on ext4 and break no promise (`as-on-a-disk`), or the kernel's source or a short proof
shows that no daemon can prevent it (`impossible`). Even then, where Tarn can tell that it is in such a case, it must be slow or refuse. Each verdict here was proposed by one reader
and checked by another. Those that stand are in [semantics.md](../docs/semantics.md#what-no-daemon-can-mend).

## The store and volumes

Each is a pair of histories that give every process the same inputs. No disk has a bucket or read-only keys, so none was compared with ext4. We ran all four, to see how each fails.

| Case | Verdict | Evidence |
| --- | --- | --- |
| `deleted-last-segment-goes-unnoticed` | **Impossible.** | The only mount stores segment *n*, confirms it and dies, and somebody deletes *n*. Or it dies just before it stores *n*. The stores are equal, every cache may be lost, and the second volume must mount. A second object for each commit would pass this script, but only until that object was deleted too. Refusing would mean refusing every crashed volume. |
| `read-only-snapshot-deleted` | **Impossible.** | The mount cannot write and a snapshot has no steward, so the deleter sees the same with and without it, and must free the space. No wait is long enough for a mount of any length. The mount cannot hold the bytes either, since it need not have room for them. Once it can tell, it refuses: the run gave `EIO`, and no other bytes. |
| `stalled-read-only-mount-loses-open-file` | **Impossible.** | The mount cannot write, had no steward to join, and sends nothing during the writer's whole life. So the writer and `tarn gc` see what they would without it, and must reclaim the file. It refuses once it can tell. The run gave `ESTALE`, where the documents had said `EIO`. |
| `destroy-leaves-the-logs-anchor` | **Does not stand.** | No daemon can give the right answer in both histories. But it can tell that it is in one of them, and refuse. [The bug's entry](bugs/destroy-leaves-the-logs-anchor.md) has the rest. |

## Outages, overlays and unseen callers

The runs on ext4 were on Linux 7.3. The source that we read is of several earlier versions.

| Case | Verdict | Evidence |
| --- | --- | --- |
| `overlay-hides-a-new-name` | **As on a disk.** | With the lower layer on ext4, the same calls left the name missing. The second lookup never reaches the layer, so no `open` or `stat` of Tarn's is stale, and it cannot tell. |
| `unseen-read-mixes-two-commits` | **As on a disk.** | On ext4 the case's own calls gave 504 reads that were not whole, all of them short. With the writer overwriting in place, 53 of 208 mixed two writes. Each byte that Tarn gives was current during the call. The next piece of a read looks like a new read, which must show the later commit, so it cannot tell. |
| `exec-enoexec-on-a-dead-mount` | **Impossible.** | `load_elf_binary` sets `-ENOEXEC` and returns it whenever `load_elf_phdrs` fails, whatever the read's error. Only cached attributes would spare that read a request, and those would outlive the daemon's lease. |
| `sendfile-behind-a-waiting-fault-outwaits-deadline` | **Impossible.** | `filemap_update_page` sleeps on the page's lock and sends nothing. Only an answer to the fault's READ frees that. `filemap_fault` forgives an error on its first try alone, and then gives `SIGBUS`. Tarn is slow here, and not wrong. |
| `unseen-waiting-fault-cannot-be-killed` | **Impossible.** | `request_wait_answer` sends one INTERRUPT for any signal, and once the request has been read it ends in `wait_event`. Failing the READ would be safe on a fault's first try. But a killed first try and a second try that meets a handled signal send the same requests from id 0, and the second would die of `SIGBUS`. |
| `a_writer_that_is_briefly_cut_off_as_an_outage_ends_lapses_and_says_so`, in the simulator | **Impossible.** | A lone writer is cut off for 40 s, or the store is down for 35 s and the writer is then cut off for 5. A newcomer that mounts at 35 s finds the same objects with the same times, and the writer has met the same silence. The fourth promise needs the first to lapse, so the second does, with errors and no loss. |
| `timeout-fails-a-call-queued-behind-it` | **Does not stand.** | The requests cannot tell a call that has waited for 39 s from one that has waited for 5. But a daemon that may trace could, by watching the file's holders during the outage. That may not be worth doing, but it is not impossible. |
| `unlock-outwaits-deadline` | **Does not stand.** | It is a choice between two rules, and no limit. The unlock could return while the mount keeps the lock until the writes are stored, as it does after a `close`. On ext4 an unlock waits for no device. |
| `a_store_that_takes_over_ten_seconds_fails_calls_cleanly_until_it_recovers`, in the simulator | **Neither, and still a limit of this design.** | A request that outlasts a call's 40 s cannot be served. One of 10 to 20 s could be, by reading the head for each call. Its test now asserts clean failures, and so passes, but the limit stays among the known issues. |

## Whole calls, rewrites and the kernel's pages

We ran each case's own code with one ext4 directory in place of its mounts, on Linux 7.3, and read the source of Linux 6.12.124. Where only a choice of Tarn's makes a case fail, the verdict does not stand,
even if the other choice has a bug of its own.

| Case | Verdict | Evidence |
| --- | --- | --- |
| `killed-batch-of-unequal-aio-appends-is-torn` | **Does not stand.** | The ring of completions [tells which call a piece is of](bugs/killed-first-of-unequal-aio-appends-is-torn.md). |
| `killed-untraced-write-is-torn` | **Open.** | A second reader did not accept what follows as a proof. Taskstats and perf may show the call's length without the right to trace, and `IN_MODIFY` shows whether a call has returned. The argument was: `fuse_direct_io` keeps a call's length in a local count, and its loop ends alike when that is used up and when a piece fails. Take a call of 128 MiB that is killed after four, and a call of 4 MiB that returns, whose program is killed in the first piece of its next. Both send the same requests and withdraw one, and the first must go while the second must stay. `syscall`, `mem`, `stack` and `io` in `/proc` all need the right to trace. So the daemon cannot tell that it is in this case, and could refuse only by giving every large write a short count. ext4 was left with 4 MiB too. |
| `killed-write-beside-more-stores-than-a-savepoint-holds` | **Does not stand.** | ext4 tears it too, but the bound was Tarn's own, and [has gone](bugs/store-over-a-killed-write-is-saved-in-part.md). |
| `read-across-a-compaction-mixes-two-commits` | **Does not stand.** | On ext4 too, one read began with `old` and ended with `new`. But Tarn can tell, and now [starts over](bugs/read-across-a-compaction-mixes-two-commits.md). |
| `small-io-uring-read-mixes-two-commits` | **As on a disk.** | Beside a loop of overwrites, the 37th read on ext4 gave 36 old bytes and 164 new ones. The second request looks like a new call. |
| `readers-unlock-publishes-half-a-rewrite`, `own-users-reader-publishes-an-emptied-file`, `writers-widening-chmod-publishes-half-a-rewrite`, `close-beside-page-faults-publishes-half-a-rewrite` | **As on a disk.** | All four fail on ext4, as do their controls. Only whole calls that have returned are shown, and the old bytes went by the program's own `O_TRUNC`. |
| `same-stores-mix-with-other-mounts-write` | **Impossible.** | `fuse_page_mkwrite` sends nothing. Stores of `mmmm` before the other mount's write and of two of its bytes after it send the same requests, and no outcome is right for both. To drop the page as the token moves would pass this script, but a fill that waits for the token [hangs that drop](write-token.md#the-options), and one that does not brings the race back. |
| `unused-writable-close-fails-for-refused-page` | **Impossible.** | `fuse_file_mmap` sends nothing, and `__fuse_write_file_get` takes the first mapped handle. A second descriptor that had stored would look the same, and must be told. Tarn refuses. |
| `unannounced-late-commit-is-overtaken` | **Impossible.** | `fuse_vma_close` returns nothing, and the mount can never commit. It does wait until its read lease ends. It cannot wait longer, since `invalidate_inode_pages2_range` stops at a page under write-back, and `next_uptodate_folio` maps the rest again with no request. Other programs would then read old bytes. |
| `long-cut-kills-mapper-of-a-removed-file` | **Impossible.** | The others cannot tell that mount from a dead one, whose removed files they must reclaim. This script's three bytes could be kept, but a mount need not have room for what it maps, and the removal may come during the cut. A fault can only fail with `SIGBUS`. |
| `old-end-on-a-cut-off-mount` | **Impossible.** | `FIONREAD` and `filemap_splice_read` answer from `i_size`. A larger size would make the second ask and the first wrong, in every cut. |
| `sendfile-zeros-in-last-page` | **Impossible.** | `filemap_splice_read` reads the size again after it has taken the page, and `fuse_notify_store` raises the size before it fills one. |
| `stale-pages-without-a-sentinel` | **Impossible.** | A mapped page is read without entering the kernel, and no process of Tarn's is running. |
| `spoilt-buffer-takes-a-write-back` | **Does not stand.** | ext4 holds it. Tarn knows that it is in doubt, and chooses to take the call back, for the sake of `write-ended-by-exec-is-torn`. |
| `direct-read-into-mapping-lost`, `switched-append-shows-the-wrong-record` | **Do not stand.** | The first would hold if its handle were not direct, and the second if its handle were. |
| `untraced-direct-close-is-overtaken` | **Does not stand.** | The daemon can see that one of io_uring's workers is writing, and could be slow for all of those. |
| `statx-dont-sync-is-stale` | **Does not stand.** | The case has no fault, and a mode could be pushed to other kernels as a size and an owner are. It may rather be no bug, since statx(2) promises only what is cached. But that is neither verdict. |
| `untraced-failed-close-is-committed-much-later` | **Does not stand.** | A disk loses the old bytes at the open. Here other mounts read them for a minute after the failed close, and then they go, which no disk does. Tarn also knows that a `write` of that rewrite has failed. |
| `syncfs-saves-nothing` | **Does not stand**, as its proposer says. | Root could prevent it with `fuseblk`, [at a price](syncfs.md). |

## What the last fixes left

None of these stands, by the standard above. We reread `fuse_direct_io`, `fuse_direct_write_iter`, `fuse_file_mmap`, `fuse_dir_operations` and `__d_unalias`. The counts of runs are their proposers'.

| Case | Proposed | Why it stays open |
| --- | --- | --- |
| `untraced-synchronous-write-is-short` | Impossible | No FSYNC follows a direct write, as claimed. But this script's `O_SYNC` shows at the open, and a handle through the pages would pass it. The count is true, and we would keep that refusal. |
| `spoilt-zeros-take-a-write-back` | Impossible | Deleting three lines makes it hold. That tore killed writes of zeros in 32 runs of 240, which is commoner, so we left it. |
| `direct-read-into-mapping-lost` | Impossible | The target's daemon indeed cannot see the bytes. But this script's source is a Tarn mount, whose daemon could inspect the reader, for 18 µs on a read of 29. Only a read from a disk, across a pause, is beyond every daemon. |
| `left-behind-program-is-refused-a-free-lock` | Impossible | The proof is sound from the LOOKUP on. But the script has no fault, so the other mount's rename could wait until this kernel had moved the directory. That would be slow, and is not impossible. Tarn refuses, and is not wrong. |
| `getcwd-in-a-watched-parent-shows-a-made-up-name` | Impossible | Tarn can tell, and could refuse. That fails a tenth of contended swaps with `ESTALE`, so we left it. |
| `late-read-only-mount-misses-an-unsynced-change` | As on a disk | Its evidence is a second mount of a live ext4 image with `noload`, which is not the same calls. A read-only bind mount that we made after the rename showed the new name. The reader can also tell that a writer is silent, though to wait would shut it out of every crashed volume. |
| `unlock-outwaits-deadline` | None | Our earlier remedy was wrong: in a cut the mount has lapsed, and success would be false. It could still fail and keep the lock. |
| `syncfs-saves-nothing` | None | `fuseblk` would mend it for root on a host. We think that worth a changed mount table, but it needs a way to detach from a paused daemon, and had not been built. [It has been since](syncfs.md#building-it-after-all). |

### What those fixes cost

| Change | Judgement |
| --- | --- |
| A large write through io_uring or AIO is short on a descriptor with `O_WRONLY` and `O_SYNC` | **It breaks what a8b8603e documented**, that such a descriptor "has no such limit". The changelog says so. The gain is for a switch to `O_APPEND` that no known program makes, so this is a poor trade. |
| An untraced ring's large write is short | **A break too**, and in the changelog, but it ends a loss after a successful close. |
| Promise 23 excepts a ring's `O_TRUNC` in a process with registered files | **Weaker**, even for ordinary descriptors, and no case shows it. It is what a disk does, and it keeps the first promise, which ranks higher. |
| Promise 53 excepts a living holder's unfinished rewrite of another file | **Weaker than it had become, but not than a8b8603e**, where only an exit committed other files. |
| `statx-dont-sync-is-stale` holds | **Only the mode was mended.** `statx-dont-sync-shows-an-old-link-count` is listed for the rest. |

## A second appeal

We ran each listed case on Linux 7.3, and reread `fuse_update_get_attr`, `fuse_direct_io`, `fuse_direct_write_iter` and `fuse_file_write_iter`. No case ends. The standard is the same: where only a choice of Tarn's makes a script fail, it is not impossible.

| Case | Proposed | Verdict |
| --- | --- | --- |
| `untraced-rename-onto-a-moved-parent-gives-eisdir` | A refusal, and no wrong answer | **Accepted, and still open**, as `hang-or-lapse`. The call must fail anyway, now gives `ESTALE`, and changes nothing. `untraced-rename-onto-a-moved-parent-is-refused` must hold, so `EISDIR` cannot come back unseen. |
| `read-only-mount-outwaits-a-cut-off-writer` | Impossible | **Refused.** The reader indeed cannot tell the cut from a crash, nor the writer from an outage. But the proof starts from a rename that has returned with no second copy, and a lone writer knows that it has none. It could wait for the store. That would be far slower, and we would not do it. |
| `untraced-synchronous-write-is-short` | Impossible | **Refused.** One flag does govern reads and writes, and `RWF_DSYNC` does not show at the open. But that a `read` through the pages must be wrong was neither run nor proved: the verdict that it leans on is of `sendfile`, which sends no request, and a daemon could admit one mount to such a file, as for SQLite. The kind stays, since a program that ignores the count sees no error. |
| `direct-read-into-mapping-lost` | Impossible, with another script | **Refused.** The listed script has no fault, and to swap it for one with a pause would hide that. The other script pauses the daemon 0.3 s after it has filled the pages, by when it could have had them in a pipe, as its proposer grants. |
| `statx-dont-sync-shows-an-old-link-count` | Impossible as a class | **Refused for this script.** The flag does skip the request, whatever has been invalidated, so nothing can help on a mount that is cut off. This script has no cut. |
| `getcwd-in-a-watched-parent-shows-a-made-up-name` | None | Still a wrong answer. |

## A third appeal

`read-only-mount-outwaits-a-cut-off-writer` was again proposed as impossible. We read the script and a8b8603e's documents, and ran nothing. **It is refused, and stays a wrong answer.**

The new proof is sound. The case can hold only if the reader refuses every crashed volume, or a lone writer lapses in every long outage, or each of that writer's changes waits for its PUT. The first two would break what a8b8603e documented.
The third would allow at most 50 changes a second in one directory, where a workspace makes about 2,000 in all. But that is a price, and no limit: a lone writer can tell that it has no second copy, and the standard then asks it to be slow.

We would not pay that price. The rename was never synced, so none of the five promises is broken, and a8b8603e said that such a reader does not see "what a stalled mount has yet to store".

## Verdicts that were withdrawn

An independent hunt through e47d27c6 checked the labels above, and these are open bugs again.

| Case | Why |
| --- | --- |
| `old-end-on-a-cut-off-mount` | The proof needs `FIONREAD`, which is stale there whatever is done. A larger size would keep a copy from ending short. |
| `unannounced-late-commit-is-overtaken` | The proof predates the marks. Other mounts now know of a suspended mapper, and their reads could wait for it. |
| `stale-pages-without-a-sentinel` | It stands for signals to both processes. But the usual trigger is a freeze of one cgroup, which the sentinel could have left. |
| `killed-rings-write-is-cut-short`, `killed-aio-append-behind-a-small-one-is-cut-short` | A disk does the same, but Tarn promises that a write is never saved in part. |
