# Cached names of directories, behind their parent's attributes

**The problem.** Each step of a path was two FUSE requests: a GETATTR of the directory, on which the kernel checks permissions, and a LOOKUP of the
next name. Nine requests in ten were such steps. [Followers](followers.md) had made a request about as cheap as the kernel allows, and only on an idle machine, so
what remained was their number. We had [twice](kernel-caching.md) [decided](who-checks-permissions.md) against caching names, because the default may add no way for an
`open` or a `stat` to succeed on stale state.

## The options

| Design | Requests for a `stat` six deep | Verdict |
| --- | --- | --- |
| nothing cached | 13 | Right, and slow. |
| names cached, permissions checked by the daemon (67efd13) | 2 | An `O_PATH` open sends no request, so it succeeds on a stopped mount. |
| names and attributes cached for a bounded time (002d254) | 1 or 2 | The kernel counts that time from when a starved caller next runs. |
| names cached for long, and withdrawn by notification | 8 | Not built. A notification needs the parent's lock, which a caller may hold while it waits for us. |
| the same, withdrawn by `FUSE_NOTIFY_INC_EPOCH` | 8 | Not built. It needs no lock, but by the source it drops *every* name, which detaches what is mounted on them and breaks `getcwd`. |
| **names cached for 20 ms, and waited out** (9e56ee8) | 8 | Chosen. |

We had put the last design at 350 subtle lines for root alone, because we thought only of *withdrawing* a name. What we had missed is that a
life of 20 ms gains nearly as much as a long one, since a program that walks paths uses the same directories thousands of times in that while. A name that
lives so briefly need not be withdrawn. The daemon can wait until it has expired, which needs no lock and no privilege.

## Why it is safe

The kernel asks for a directory's attributes before it uses any name in that directory, in the same system call, because attributes are never cached. That
request is a gate. The daemon answers it only when every name that the kernel may have cached there has been found true during this request, or has expired.
A daemon that is stopped or cut off answers nothing, so the hole of the second row cannot arise. A mount that moves a directory waits for nobody.

Three details make "may have cached" exact.

- **A life starts when the caller takes the reply, however late.** So the daemon counts it from a *receipt*: the caller's next GETATTR, which nearly always comes within
  microseconds, or else a look at `/proc` that finds the caller asleep or gone. It reads the clock by which the kernel counts, which can lag behind the true one.
- **A name is recorded first and checked afterwards.** A gate that has missed the record came before that check, so the name was true at some moment during the gate's call.
- **The kernel's own rename carries a cached name along**, with the rest of its life. The record is copied to the new place.

Checking every name at every gate would cost more than the lookups did. The mount therefore numbers its *tenures*, the periods in which it gives up no lease and moves no
directory, and each directory is checked once in a tenure.

Two cases needed more. A caller that computes for ever after its lookup gives no receipt, so its name is withdrawn by notification after all, as a last resort. And the
[replay of changes for inotify](inotify-by-replay.md) must find the names that it pretends, so it waits until those are not cached.

Five sabotages each failed the test that was written for them: no gate, receipts given at once, no record at a rename's destination, no withdrawal, and no wait in the replay.

## What went wrong

**The first version deadlocked** in an existing test, in which six mounts exchange two directories. By our reading, a caller had looked up a name that another mount had replaced. The kernel dropped its
old entry and waited for the parent's lock to make a new one, so the caller gave no receipt. The holder of that lock was a rename, which was waiting for that receipt. Now any sleep counts as
a receipt once another call has had the lock, and nothing is cached for a second in a directory where one directory has replaced another (fa2e777). Such names would soon be false anyway.

**Our first test of a starved caller seldom reached its case**, and failed for that reason. It paused the daemon too, which gave the callers time to finish.

**An independent review reproduced two stalls**, each of which needs a thread that looks a directory up and then computes without sleeping. Neither gave a wrong answer.

- A call that changes a directory comes to the gate a second time, holding the lock that a withdrawal needs. Under stress, every call in that directory stood still for 9.3 s, and
  `fstat` could then fail with `ESTALE`. Now, once a withdrawal has waited for 50 ms, each call at the gate that changes names is made to start again, once. The worst call took 148 ms.
- A rename whose source another mount had just replaced carried a false name along, and waited for it to expire. In 4 tries of 5 it waited for as long as the thread computed.
  Now the rename's transaction declines to move such a name, and the call starts again at the gate. The worst of 248 tries took 99 ms.

The review also found that overlayfs uses a lower layer's cached name without passing the gate: 40 of 40 calls went through a directory that had just been moved, against none
without the cache. Linux does not define changes to a layer, and the overlay already hid new files, so that was listed as a limit, and has [since been fixed](bugs/overlay-goes-through-a-moved-directory.md). Three sabotages fail none of the tests of cached names,
since each needs a narrow race: a mount's own moves that do not end its tenure, no check after a name is recorded, and no wait for a false name at a rename's destination.

## What it gained

These are warm runs with no store latency, on eight cores of a shared machine. The builds took turns, three times each, and a cell is the median and the worst.
[The benchmarks](../docs/benchmarks.md) have the main job.

| | before (109ed47), s | with cached names, s | requests before | and after |
| --- | --- | --- | --- | --- |
| 10,000 calls of `stat` | 1.24, 1.33 | 0.82, 0.87 | 130,000 | 80,200 |
| `git status` | 1.18, 1.35 | 0.87, 0.94 | 181,400 | 120,900 |
| `rg` | 1.42, 1.47 | 1.01, 1.08 | 384,300 | 264,800 |
| `import pandas` | 1.10, 1.15 | 0.96, 1.01 | 34,800 | 22,100 |
| eslint | 0.99, 1.03 | 0.82, 0.93 | 21,700 | 14,800 |
| `cargo build`, nothing to do | 0.115, 0.118 | 0.108, 0.124 | 6,200 | 4,400 |

Unlike the followers' gain, this one needs no idle processor. It costs about 450 lines. A walk by descriptors, such as `find`'s, gains next to nothing, since its paths are one name long.

## What is left

A `stat` six deep is now six GETATTRs of directories, a LOOKUP and a GETATTR of the file. Only the first is needed as a gate. But any directory can be where a call starts, as a working
directory or an `O_PATH` descriptor, and the daemon hears of neither. So no directory's attributes can be cached. We looked for a state in which the kernel would trust its copy for
permissions and still ask for a `stat`. There is one, when only the access time is marked invalid, but every reply ends it.

What would remove those requests is a deadline for the whole connection, which the kernel checked in the caller's own context. FUSE has none.

A profile of `git status` is now flat. The kernel takes two thirds of the daemon's time. The largest entries that we could remove are the lock on the connection's list of open
requests, at about a tenth, which would need a descriptor for each follower, and the count of references to the index's hottest block, at a twentieth. We left both.

**Moving or removing a directory holds up other mounts that were just using it.** Their calls that pass through its parent wait for up to 30 ms.
If a thread on such a mount has looked the directory up and has not slept since, they can wait for another 50 ms for each call that is changing
that parent. With a daemon that may not inspect its callers' system calls, that wait is 4 to 10 s, and can end in `ESTALE`. A rename of that directory
on that mount waits until the thread sleeps, if another mount moves the directory again before the rename has been answered. We have not seen that last case.
