# Two quick signals to a run are miscounted

**Found by** the developer of `run-is-like-the-host`.

**How it shows.** A command takes a signal to its group, and a second is sent at once. It gets one in all if that went to the wrapper, or three if it went to the group.

**Cause.** The wrapper asks a witness in its group whether a signal was sent to all of them. The kernel merges a signal with one that is pending, and leaves no trace.
So if the second comes before the witness has woken, the wrapper has had two and the witness one, wherever the second was sent.

**Still open.** Three fixes were built, each of which drops a second signal that is in doubt. The table counts the case's tries.

| Build | Group twice: three arrive | Group, then wrapper: one arrives |
| --- | --- | --- |
| As it is | 35 of 60 | 14 of 60 |
| The wrapper drops repeats until the witness has no more | 0 of 60 | 57 of 60 |
| The witness takes signals as they come, and repeats are dropped only if it was the slower | 0 of 60 | 59 of 60 |
| The same, and the wrapper watches for 0.2 ms to learn when the repeat came | 0 of 60 | 50 of 60 |

Each only turns extra signals into lost ones, so none was kept. The count would be exact if the command had a process group of its own. But it is promised the caller's,
and `kill 0`, or a `SIGKILL` or `SIGSTOP` to that group, would no longer reach both.

**Test.** `two-quick-signals-to-a-run-are-miscounted`, which is expected to fail.
