# An independent check of cached mounts, the gate and joining

It was made at e47d27c6, on Linux 7.3, on three cores of a busy machine. It asked two questions: can a member be led to a stale answer by a channel that is held, and can an outsider get early news of a run's change?

## What was promised, and tried

| Promise | What was tried | Found |
| --- | --- | --- |
| Another mount's change is seen at once. | About 2,000 random steps on two cached mounts and on tmpfs. After each, members compared names, attributes, listings, open files, mappings and `sendfile`. Seeds added watches, `--id-mapped`, idle spells, pauses, cuts, lapses, upgrades and killed daemons, and some looked before the fault had ended. | Nothing. |
| The volume leads nobody to a stale answer. | Six joined members learnt of 268 rounds of changes by a name, a watch, a lock or an extended attribute, and made 24,000 checks. It was a fork with a quota, through pauses and upgrades. Two ran at `SCHED_IDLE`, and one on a read-only bind mount. | Nothing. |
| What is not durable is never cached. | 33 kinds of change by a member with the store down, each followed by some 200 questions from an outsider. Half of them again just after an upgrade, and 29 kinds with the outsider on another cached mount. | No early news. But `statx` can show a directory's old times and count of links after this mount's own change, if they were not asked for. |
| Only a new watch or working directory hears early. | One that had sent no request, and was 5 s old when the run began. | **Both heard.** A run's first survey took in only the processes that had made requests. |
| A read gives no false end, and no bytes that nobody wrote. | 2,160 races of readers with eleven kinds of change, from the same mount and another. | **About one append in twenty on the same mount made a read end early, at a page's end**, after a stall of 2.1 s. |
| A run takes no more of a pipe than it reads. | A second reader outside. | **Both got the same bytes, and others were dropped.** [The run now fails](../run-input.md). |
| Only the run's user or root may join. | The user of root's run, another user, and a guest in a Landlock sandbox. | The first could not join, and [now can](../joining-a-run.md). The last escapes its rules on ports, which is still open. |
| A deferred sync is told of only once it is durable. | A guest served SQLite, a synced log and small files to a client outside, beside a second mount, through 33 faults: kills with and without an heir, cuts, lapses, outages and upgrades. Seven kinds of sync met a killed daemon in an outage. | None of 2,300 confirmed commits was lost. |

The survey and the early end have been mended. At d67ddc1e their cases held, and so did 2,049 more races, 171 more random steps, and the outsider's questions on another mount.

Not tried: a suspended machine, Linux 6.18, a real sshd, dormancy beyond the existing case, and whether a cut loses more than 20 ms of grouped copies. Remembered membership was read, and tested only as all the above use it.
Only the findings were kept as cases.

## Wrong guesses

- The old counts of links first looked like early news. They were in the answers from *before* the change: the kernel asks again only for the fields that a caller wants.
- A sync is not deferred if a cut comes before it, so those scenes showed nothing. The test under load cuts in mid-stream.
- [The recipe for gVisor](../../docs/platforms.md) failed twice at first. `runsc exec` does not take the sandbox's user, and `runsc kill` does not reach a sandbox from outside its run.
