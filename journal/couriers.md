# Couriers for a flood of lookups

[Followers](followers.md) have replaced this design. 4370cc6 still has its code.

**The problem.** Since [the kernel caches nothing](kernel-caching.md), `git status` and `git commit` each
make about 100,000 requests, 85,000 of them from twenty threads at once. A log of every request showed both
dispatch threads busy throughout, at 20 µs a request. In a profile, 45% of the daemon's time was the
instant at which the write of a reply rouses the caller's processor, and a third was outside the kernel.

We had tried eight threads before, gained nothing, and blamed the kernel. That was wrong. A toy daemon
with no locks and 4 µs of work answers twenty callers in 7.6 µs a request on two threads, and in 3.4 on
eight. Ours got *slower*: threads that found the mount's state locked went to sleep, and waking each one
cost as much as waking a caller. It slept 634,000 times where two threads had slept 5,900.

**Options.** `git status -uno` on 10,000 files, three times each, on idle virtual machines of 32 cores.
The two halves of the table are from two machines.

| | s | |
| --- | --- | --- |
| two dispatch threads | 0.85 to 0.90 | |
| up to 4, called up by a backlog (644c19d) | 0.71 to 0.86 | |
| up to 8 | 1.27 to 1.36 | |
| up to 4, spinning on the lock before they sleep | 0.58 to 0.63 | |
| up to 8, the same | 0.55 to 0.63 | Our FUSE library cannot start or end a reader, so every idle mount would keep them. |
| up to 16, the same | 0.92 to 1.02 | |
| two dispatch threads | 0.82 to 1.00, in six | |
| **and up to 4 couriers** | **0.46 to 0.55** | |
| that, and the index remembers its latest answers (e5c6188) | 0.43 to 0.47, in six | |
| the same with 2 couriers; with 6 | 0.53 to 0.58; 0.49 to 0.61 | |
| the same with 4, and spinning on the lock | 0.45 to 0.47 | |

**Choice.** Couriers (`fuse/src/requests/couriers.rs`). The two threads still do all the work, so the locks
stay quiet, and only the write of the reply is passed on. It goes only to a courier that is already waiting,
so there is no queue. A courier is started during a backlog if a processor is idle, and ends once it has
waited more than 30 µs for each reply. An idle mount has none, and a lone caller never meets one. A reply could
always be late, so no rule about the kernel's caches changes.

The whole `git status`, whose search for untracked files has one thread, went from 1.12 and 1.32 s to 0.81.
Remembering the index's answers saved a fifth of the daemon's time outside the kernel on a volume with several
runs, and little in the table. That is under a hundredth of a round, for one more cache, so it went.

**The price** is about two thirds more processor time while git runs. These rows had the index's memory too:

| s | without | with couriers |
| --- | --- | --- |
| confined to 8 cores | 0.85 to 1.02 | 0.52 to 0.57 |
| to 4 | 0.76 to 0.82 | 0.72 to 0.93 |
| to 2 | 1.11 to 1.14 | 1.21 to 1.52 |
| six mounts at once on 32 cores, two calls each, twice | 2.45 to 2.97 | 1.94 to 2.37 |

So they now leave four processors alone, and a machine of four has none.

**What it does not help.** A lone caller still pays 25 to 30 µs a request, nearly all of it in being woken.
A walk, `make`'s own checks and the linker did not move, nor did a build of eight jobs (1.3 to 1.6 s either way).
FUSE over io_uring would answer on the caller's own processor. It is switched off in this kernel too, and the
switch is the whole machine's. We did not try cloned descriptors: they share the one queue of requests, and
the kernel's locks were 1% of the profile.
