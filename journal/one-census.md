# A machine's processes are read once, by whichever daemon needs that first

**The problem.** To [find inotify watches](inotify-by-replay.md), each daemon that was in use listed `/proc` and read every new process, which may have inherited one. The cost was mounts times process starts,
even if nobody watched anything. On four cores, 256 mounts of one volume stalled with no fault.

| Option | Why not |
| --- | --- |
| Read only a mount's callers and their descendants | A watcher that puts itself in the background is an orphan at once, and so descends from nobody. It would wait for a sweep. |
| Read new processes only once another mount has changed something | That is free for lone mounts, but a shared volume keeps the product. Runs and moved directories also need a watch to be known beforehand. |
| A scanner in the agent | Mounts that no agent made would keep the product, or go deaf. |
| A lock around one shared scan | A daemon that is stopped would keep the lock. |
| **A record in a file, which any daemon brings up to date** | It says which processes watch which devices. A claim that lasts a second keeps two daemons from doing the same work. |

Each daemon still reads its own callers, and the processes that the record names for its device. So the record is only a hint of where to look, and one user's costly descriptors still cannot delay
another's own watches. Processes that are too slow or costly for the census are named to every daemon, which reads them as before. The file's name is a digest of all that decides what a daemon can see,
so one without `CAP_SYS_PTRACE` does not blind the others.

100 volumes got two calls of `stat` a second each, on three cores of a shared machine, while unrelated processes of 20 descriptors lived for 2 s each. These are rough, from one run each.

| The daemons' cores | No process starts | 300 a second |
| --- | --- | --- |
| Before | 0.38, at two thirds of the calls, in the wake of the other column | 2.58, which filled the cores |
| Now | 0.70 | 0.71 |

`tarn-bench idle --in-use --births 300` repeats that. Sweeps can now afford a twentieth of a core, where each daemon had a hundredth, so a watch that is sent to an old process is found five times as soon on a crowded machine.

**What else had to change.** A watch could once move to a new process only between two looks, which read both. A shared record can be half a second old. So any watch that disappears
from a process now makes other mounts' changes wait for a sweep, and so does a process that the record names but that has no watch left.

**Watches that are added with no request.** Where the kernel keeps attributes, `inotify_add_watch` asks nothing. For as long as it may keep any, each look reads all the living processes that have ever made a request, and
changes are kept for a sweep.
