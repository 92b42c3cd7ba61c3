# A read that no daemon serves is lost if its buffer's pages are dropped (refused, where it can be seen)

**The problem.** `O_DIRECT` from a disk, AIO, io_uring or another FUSE filesystem reads into a shared mapping of a Tarn file. The kernel pins the pages, something drops them, and the bytes land in pages of no file.
The read and `fsync` succeed. [The first entry](direct-read-into-mapping-lost.md) has the measurements, and an attempt that was undone.

**The claim.** While mappings use the FUSE inode's own pages, no daemon with bounded memory can prevent this, or refuse it without also refusing programs that only store. One design lies outside that condition, and is [at the end](#the-design-that-is-not-excluded).
The source that we read is Linux 6.12.124. [A second reader](#a-second-reading) found the steps right, and **the bug not shown to be impossible**. One of that reader's two ways [has been built](#the-refusal).

## 1. A drop cannot be prevented

We had hoped to never drop the pages of a file that is mapped for writing. But these drops are the kernel's own:

| Drop | Where | Could a daemon avoid it? |
| --- | --- | --- |
| All pages, at any `mmap` of a direct handle, even a private one | `fuse_file_mmap`. It sends no request, and heeds neither `FOPEN_KEEP_CACHE` nor `FUSE_DIRECT_IO_ALLOW_MMAP`. | Only with no direct handle on the file. That is settled at each open, before any mapping, so no file could have one. `read` would then [return zeros that nobody wrote](../telling-the-kernel.md). |
| The pages that a direct `write` touches | `fuse_direct_io` | The same. |
| All pages, when a reply shows another size or time | `fuse_change_attributes_i` | Yes, with `FUSE_EXPLICIT_INVAL_DATA`. |
| All pages, when `ftruncate` changes the size, **even upwards** | The end of `fuse_do_setattr`, for any handle and any flags | Only by failing the call. LMDB and SQLite extend files that they have mapped. |

The daemon must also drop pages itself. A notification that drops them is its only means to unmap them, as it must before others go on without a mount that is cut off.

## 2. A drop heeds no pin

All of those are `invalidate_inode_pages2_range`. It unmaps the page, has it written back if it is dirty, and removes it. `invalidate_complete_folio2`, now `folio_unmap_invalidate`, spares only a page that is dirty again or has private data.
It does not look at the count of references, as `mapping_evict_folio` does. A daemon cannot make the page dirty again, since it is locked and unmapped. When the read ends, `set_page_dirty_lock` finds no file.

## 3. A pin cannot be refused or seen

`writable_file_mapping_allowed` refuses only long-term pins. Any other is a write fault, and `fuse_page_mkwrite` sends nothing. If the page is dirty already, there is not even a fault. So take two histories of a page that is mapped already:

- **S.** The program stores the value that a byte has. The page is dropped. An hour later the program calls `fsync`.
- **R.** The program begins a read into the page. The page is dropped. The read ends within that hour, and the program calls `fsync`.

The daemon gets the same WRITE, with the same bytes, and the same FSYNC. In S that must succeed, and in R it must fail or save bytes that the daemon was never sent. What else could tell them apart?

| Means | Why not |
| --- | --- |
| Look at the program during the WRITE, which always comes between the pin and the drop | With AIO or io_uring no thread is in a call, and the request's description has been copied and may be overwritten. `/proc` shows no buffer of a request in flight. Nor does it show the call of a running thread. |
| Refuse every program that *could* have such a read | That is any with a ring, a context of AIO or an `O_DIRECT` descriptor, at each write-back. It fails their plain stores, and reads that work today (`msync-spoils-a-direct-read-into-its-mapping`). |
| Hold the WRITE back until no pin is left | Nothing shows when that is. |
| Ask the kernel about the page | `/proc/kpagecount` counts mappings, and not references. `POSIX_FADV_DONTNEED` does test those, but also keeps any page that is mapped, and cannot reach one that has been dropped. `nr_foll_pin_acquired` is one sum for the machine. |
| Keep a reference to the page, and compare it later | This does get the bytes, and was the attempt. See the next step. |

## 4. A page that is kept can never be let go

The kept page looks the same in S as in R before the read has ended, and a read may take any time. Stealing it from its pipe would test its references, but `page_cache_pipe_buf_try_steal` fails for a page of no file,
and buffers from `/dev/fuse` have `nosteal_pipe_buf_ops`. So every page that was ever written back must stay, once for each time that it was dropped, until its program has ended. The kernel can neither reclaim nor swap those.

A program that fills a file larger than memory through a mapping, or that stores and is revoked for days, passes any bound. The daemon must then let a page go, which loses R, or refuse, which fails S.
A bound by time or size would make the loss rarer, at the price of [that attempt](direct-read-into-mapping-lost.md#reads-that-no-daemon-inspects), and would not end it.

## The design that is not excluded

With `FOPEN_PASSTHROUGH` and `FOPEN_DIRECT_IO` together, calls still come to the daemon, but `fuse_file_mmap` maps a *backing file*. That could be a file on a second, hidden FUSE connection, whose handles are not direct and whose size only notifications raise.
None of the four drops would reach its pages. The daemon would bring every write to them in place, by `FUSE_NOTIFY_STORE`. It would keep them through a stall, while all other mounts' changes to the file wait, and report a loss if it ever had to drop them.

It needs Linux 6.9 and `CAP_SYS_ADMIN`, and a backing file at every open that can read, since an inode's handles cannot mix the two modes. Twins could not be shed. `sendfile` would miss stores on a kernel that serves it from the first inode's pages.
It would replace most of `mirror`, and all that rests on dropping a page: revocation, withholding, and the write-back before a close. We have neither built nor probed it.

## A second reading

It used `fs/fuse/file.c` and `inode.c` at 493ef1ab of the FUSE maintainer's tree, `iomode.c` and `notify.c` of about that age, and the text of `folio_unmap_invalidate`. The code of `fuse_do_setattr` and of pinning was not read again.

The rest of steps 1 to 3 stands there. `fuse_file_mmap` still drops every page of a direct handle, `fuse_page_mkwrite` sends nothing, and the drop ignores references. A WRITE that fails does not keep its page either, since `fuse_launder_folio` does not return that error.

But the claim asks too much: that *no* program which only stores is refused. It is enough that SQLite, LMDB and linkers go on. So two ways remain.

**Refusing.** A pin for writing dirties its page, so a WRITE of that page always comes after the pin, and the drop waits for its answer. Before that answer, the daemon decides whether a read *can* be in flight:

1. It finds each process with a shared writable mapping of the file, in `/proc/*/maps`. A child inherits one with no request, so the faults do not name them all.
2. A thread that `/proc/TID/syscall` shows in a call of the `read` family makes the pages of its buffer *suspect*. So does `process_vm_writev`, in any process. A thread that shows as running is looked at again, or interrupted by `ptrace`.
3. A process with a context of AIO (`/[aio]` in its maps), or a ring with fewer completions than submissions (`fdinfo`), makes every page of the WRITE suspect. So does one that cannot be inspected.
4. A read may have ended between the WRITE and that look. So the daemon then takes the page's bytes again, by `FUSE_NOTIFY_RETRIEVE`, which needs no lock on the page.
5. A suspect page is cleared by its next WRITE that finds no such read. If it is dropped first, which a READ of it or `cachestat` shows, the file has lost writes: `msync`, `fsync` and `close` give `EIO`, as for a refused page.

The daemon must not wait for the read in place of step 5. A read from FUSE ends with `folio_mark_dirty_lock`, and the drop holds that lock.
The price is a look at `/proc` for each batch of write-backs, and a false `EIO` for a program that keeps a ring or AIO busy, stores to a mapping, and has a page dropped. Exempt SQLite's shared memory and LMDB's lock file, since Node has a ring.
Suspects must pass to an heir. The case must then accept an `EIO`.

**Keeping the pages**, by [passthrough](#the-design-that-is-not-excluded), is the only way that saves the bytes. `iomode.c` documents just that pair of flags, and this machine's 7.3 has `CONFIG_FUSE_PASSTHROUGH`.
In the tree that was read, `fuse_splice_read` asks the daemon for a direct handle, which ends the objection about `sendfile`. It would also mend [a forced unmount](forced-unmount-leaves-mappings-stale.md).

**The daemon's own drops matter too.** We held up such a read into the first MiB of a file of 4 MiB, and did one thing meanwhile. Each ran once, with the same outcome before and after [the wait for mappers](../stalled-mappers.md):

| Meanwhile | The bytes |
| --- | --- |
| Nothing, another mount's `read`, or this one's `fstat`, or `read` or `write` 2 MiB further on | kept |
| Another mount's write 2 MiB further on, append, `fsync`, `link`, `chmod` or rename | lost |
| This mount's rename, or `flock` and unlock | lost |

So it takes neither a fault nor a second `mmap`. A rename, a lock or a question needs only a write-back, but a drop is the one notification that causes one.

## The refusal

We built the first way (`fuse/src/pins.rs`, `kernel_cache/pinned_pages.rs`, `linux/src/threads/pins.rs`). It differs from the plan in these points:

| The plan | What was built, and why |
| --- | --- |
| Find the mappers in `/proc/*/maps`. | The opener, and whoever has faulted a page in. The commonest drop is an `mmap`, which keeps its process's memory locked until the write-back has been answered. And a drop sends a WRITE for each page. |
| Find the buffer before answering. | Only the threads' calls and the descriptors are read then, which takes no such lock. The buffer is found afterwards, and a sync waits for that. |
| Any busy ring makes every page suspect. | Only one that has an entry for a read into the file's mapping. A server's ring is always busy. |
| Any context of AIO does. | Only beside a descriptor with `O_DIRECT` on another filesystem. Tarn has no `FUSE_ASYNC_DIO`, so a read of it keeps its thread in `io_submit`. |
| `cachestat` shows a drop. | `FUSE_NOTIFY_RETRIEVE` does, with no descriptor. |
| Every source counts. | A Tarn daemon that saves such reads says so by a lock on `/dev/fuse`. Otherwise `direct-read-into-mapping-lost` would give `EIO`. |

The coarse rule, that any process with `O_DIRECT` makes its pages suspect, was rejected by reasoning. It would fail a program that reads a part, extends the file and reads the next, which works.

**Measured**, on a busy machine. A thread read from a disk with `O_DIRECT` into a mapping, while another mapped the file again at a random moment:

| Build and call | Right | `EIO`, bytes missing | `EIO`, bytes there | Lost in silence |
| --- | --- | --- | --- | --- |
| Before, `preadv` | 71 | 0 | 0 | 3 |
| Now, `preadv` | 6 | 0 | 20 | 0 |
| Now, `pread` of smaller parts | 23 | 1 | 25 | 0 |

So most refusals in that race are needless. We take it that the reader is then waiting for the `mmap`'s lock, with some pages filled already, and nothing shows which.
It also refused programs whose reads went elsewhere, and [the look now waits for such reads](../attacks/pins-and-kept-files.md).

**Cost.** A write-back looks at each mapper's threads and descriptors, for at most a twentieth of the time unless a look takes over 5 ms. With a ring or such a descriptor it looks at every WRITE, and takes the pages twice. Roughly, on a busy machine and with a less optimised build than the control's, the daemon's processor time for 500 calls of `msync` went from 0.53 to 0.57 s, and for three drops of 32 MiB from 6.3 to 6.6 s.
For one `msync` each of 1,500 files of one process it went from 1.9 to 3.0 s. A ring was not timed.

**What is left** is whatever the look misses:

- a mapper that may not be traced, or is a 32-bit program;
- a child that has inherited the mapping and faulted nothing in, and after a daemon's replacement any process but the opener, until its next fault;
- a source that was opened while an earlier look still stood, or was closed just before this one;
- a thread that stays on its processor for 0.3 ms between the pin and its request;
- a ring whose entry has been used again, or that has no descriptor, and `process_vm_writev`.

Only passthrough would end those, and save the bytes.

We considered looking at each mapper's children that have not yet called `exec`, and did not build it. Telling those from the rest means reading their `stat`, which blocks during an `exec`, and an `exec` closes the file and so causes the very write-back. Any program that maps a file and starts commands would then often make the look time out, which misses the parent's own reads too. That is reasoned, not measured.

**Test.** `unseen-read-into-mapping-lost` has eleven scenes. It failed seven before. Three must not be refused.
