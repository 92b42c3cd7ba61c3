# Two quick signals to a run are miscounted

**Found by** the developer of `run-is-like-the-host`.

**How it shows.** A command takes a signal to its group, and a second is sent at once. It gets one in all if that went to the wrapper, or three if it went to the group.

**Cause.** The wrapper asks a witness in its group whether a signal was sent to all of them. The kernel merges a signal with one that is pending, and leaves no trace.
So if the second comes before the witness has woken, the wrapper has had two and the witness one, wherever the second was sent.

**Failed fixes.** Three fixes were built, each of which drops a second signal that is in doubt. The table counts the case's tries.

| Build | Group twice: three arrive | Group, then wrapper: one arrives |
| --- | --- | --- |
| As it is | 35 of 60 | 14 of 60 |
| The wrapper drops repeats until the witness has no more | 0 of 60 | 57 of 60 |
| The witness takes signals as they come, and repeats are dropped only if it was the slower | 0 of 60 | 59 of 60 |
| The same, and the wrapper watches for 0.2 ms to learn when the repeat came | 0 of 60 | 50 of 60 |

Each only turns extra signals into lost ones, so none was kept.

**Fix.** With no terminal, the command now has a process group of its own, so every signal comes through the wrapper, once. The price is that `SIGSTOP` to the caller's group, and the command's `kill 0`, no longer reach both.
A run's keeper already ends the members when the wrapper is killed. For a batch, the witness outside the group kills the command's once the wrapper and the other witness have both died. [The first form of this had two faults](../attacks/names-callers-and-signals.md#found).

The plan was to delete the witnesses, and send every signal to the command's whole group, as on a terminal. That was not built: a `SIGTERM` to a container's first process would then have hit the children that its command means to stop in order,
and a test requires otherwise. So they stay, but now decide only who else gets a signal. If two merge in a witness, the children get one, as the kernel could have arranged too.

**What is left.** A batch on a terminal keeps its command in the caller's group, which has the keyboard. Moving it needs a run's terminal and job control. There the miscount remains, for a second signal that comes before the witness has woken.

**Tests.** `two-quick-signals-to-a-run-are-miscounted`, and `killed-group-leaves-the-commands-children`.
