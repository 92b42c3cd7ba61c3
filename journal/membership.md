# How does the daemon know who is in a run?

**The problem.** While a mount has a run, every request must be known for a member's or an outsider's. The tag in a resource limit says so, but anybody can take a tag on
([the bug](bugs/another-user-fails-a-run.md)), so the daemon read `/proc/TID/status` for the caller's real user. If that was not the run's maker, as with `--user`, it read that of every ancestor, several times over.
Without `CAP_SYS_RESOURCE` it read `limits` too. No benchmark ran as an ordinary user, so this went unnoticed.

**The decision.** The answer is remembered for each thread (`fuse/src/membership.rs`, `linux/src/threads/memory.rs`). It is decided again if:

- the thread has gone. The daemon keeps its `oom_score_adj` open, and reads a byte of it, which fails once that very thread has ended;
- the request names another user;
- its batch has ended;
- it descends from the maker of a batch that it is not in, and its limit has changed. A command takes its tag between `fork` and `exec`, and may have changed its directory or closed a file before.

| Bytes that the daemon reads for one `stat`, eight shells deep | Before | After |
| --- | --- | --- |
| No run | 210 | 223 |
| In root's run | 3,581 | 202 |
| With `--user` | 129,634 | 279 |
| Outside, beside a run | 4,319 | 416 |

Those are from `run-with-a-user-slows-every-request`, with 1,000 calls, and include the one decision.

**Other ways to tell that an id has been reused**, which were weighed and not timed:

| Way | Why not |
| --- | --- |
| A thread's pidfd, polled | It needs Linux 6.9, so older kernels would need a second way. |
| The inode number of `/proc/TID`, or of a new pidfd | It takes no descriptor, but a walk of a path or a new file for every request. |
| The start time in `stat` | That is the kind of read which had to go, and it blocks during an `exec`. |
| An entry that expires | `clone3` can ask for an id at once. |

The descriptors are bounded by a sixteenth of the daemon's limit. Without one, the answer is simply not remembered.

## Through `su` and sshd

A login resets the limit, and its programs then waited for every close, though they were still behind the gate. Now the keeper carries the tag with its top bit set, and whatever descends from a keeper is a member.
The keeper is a subreaper, so orphans stay below it. Descent from the run's maker would not do: a shell's earlier children become its children by `exec`, and are not gated. Test: `su-falls-out-of-a-run`.
Thirty small files took 0.04 s through `su` in a run, and 1.9 s outside one.

## What else reads `/proc`

With that gone, opening, reading and closing files in `/proc` is about 5% of the daemon's time in `tar x` and in `rg`, and 2% in `rm -r`, where it had been 40% of the first. That is from one profile each, on three busy cores. The check for a reused id is 0.7%.

| Look | What was done |
| --- | --- |
| `status`, for a thread's process | A first thread is recognised by `tgkill`, with no file. |
| `status` and `cmdline`, to tell gVisor from others at each open for writing | Every member has a seccomp filter, so each open by Node's or uv's workers was handed to another thread. Those are now remembered. |
| `syscall`, about five times for each new file | Kept. It tells which call is under way, and whether a security module hides the caller, which can change at an `exec`. |

## Only what was born below a root

The rules above grew one by one, and an independent hunt got past them in five ways: by a login that copies a member's limits, an earlier child of `tarn run`, a reused pid, a run that never began, and a login that clears `TARN_RUN`.
Three lost an `fsync`. The tag, the maker's user and the keeper's bit were each something that an outsider could come to have.

**Now each batch has one root, known by its pid and its start.** A keeper names itself by an ioctl on the run's descriptor. A member is what was born below the root.
`tarn batch` may have had children before its `exec`, so below any root but a keeper a member needs the tag too. The tag alone proves nothing, and no rule looks at a user.

| Other way | Why not |
| --- | --- |
| A cgroup for each run | It takes rights that a rootless run lacks, and systemd moves a login out of it. |
| The run's network namespace | `nsenter` enters it, a sandbox leaves it, and a user who joins root's run never has it. |
| A keeper for each batch, so that no tag is needed | A process more, and the command's parent would no longer be the `tarn batch` that scripts signal. |
| The number of a pidfd's inode, for the root | It needs Linux 6.9. The start is read only for an ancestor whose pid is a root's. |

**A wrong guess:** that descent from the keeper is enough. The first process of a pid namespace adopts the orphans of whoever has entered that with `nsenter`, so an outsider's daemon can come to descend from a member.
`/proc` does not say who was adopted. So a child of such a process counts only if it has that one's session, which cannot be joined, and at least its seccomp filters, which cannot be shed.
The cost is that a true member which calls `setsid` there, as a container's services do, waits for its closes. A run's command [has a session that no outsider can have](bugs/orphan-of-the-callers-session-passes-for-a-member.md). A batch's has its caller's, where an outsider needs the tag too.

**Cost.** A known thread costs what it did. A new one costs one read of its `status` if its parent is a known member, as before. A run's start makes two more requests.
A run that 0.2.0 began has named no keeper. After an upgrade it is judged as a batch is, so its programs that have reset the tag, or outlived their `tarn run`, wait for their closes.
