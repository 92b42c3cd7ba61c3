# Who decides that a run has ended?

**The problem.** The daemon, the first keeper, each guest's keeper and each front all decided it, and none told the others. An independent hunt showed a guest that changed a file after its run had ended, one that exited with 0,
and a keeper that killed a run which the daemon thought alive. Twice, the close at a member's death then committed a bare truncation.

**The decision.** The daemon owns it. A run has ended once its barrier fails, and not before.

- Whatever ends a run ends its guests' under the same lock, and so does its release.
- Whoever is about to kill members first stops them all, then aborts the run in the daemon, and then kills them, children first. A pipeline's next stage so never sees its input end.
- A failure to settle, or a call that the mount could not serve, changes only a command's status.

| What becomes of an aborted run's rewrite | |
| --- | --- |
| Commit it, as a local disk would | That was the bug: the manual says that a killed run ends as one whose mount died, and that keeps the saved file. |
| Lose it, as after a loss | The file would be left with lost writes, and a killed guest would end the whole run. |
| **Take it back** | The file stays as it was saved. Only what would cut saved bytes is taken back, so a new log keeps its lines. |

The first version took a rewrite back at its own handle's close, while the aborted run lasted. A tester got past that by a lock's descriptor, a program that was slow to die, and a terminal's hang-up.
Now it is taken back at any close of the file by a thread that a signal is killing, if only handles of a run that is over have staged it. A closer that lives may be an outsider with a passed descriptor, so its close commits.
A rewrite that has lasted until a commit is not taken back, and a shell's `>` commits its truncation at once. An heir does not know the handles of a run that has gone. The abort is given 3 s, since a run must end even beside a stopped daemon.

**Which failed calls give 125?** Those that say nothing of the call or its file: no store, no answer in time, a lapse, an earlier daemon, and the daemon's stop. Damaged bytes, a conflict and a file with lost writes do not,
since a control plane would start such a job again for ever. An heir that has no store does not know whose call it fails, so that counts for every run. The note lasts as long as the run, so a shell that met an outage long ago gives 125 for `exit 1`.

**Cost.** A member's close that would commit the truncation of a saved file has the daemon read the keeper's `status` twice: 2.2 kB, and roughly 50 µs on a busy machine. A new file's close reads nothing more.
For 3,000 new files in a run the daemon made 72,800 reads before these changes and 73,000 after. For 3,000 rewrites it made 81,700 and 94,000.
