# What does a lapse do to runs?

**With `--rejoin`, a run outlives a lapse that lost nothing. If only runs' changes were lost, all runs end and the mount rejoins by itself.**

## The problem

Every lapse ended every run, and [any lost change](rejoining-only-without-loss.md) kept the mount lapsed until `tarn rejoin`. Two ordinary faults met those rules.

- A pause of a minute lapses a mount that has written in the last 30 s. It killed the shell in six scenes of seven, though nothing was lost.
- A cut of 4 s during `tar` in a run loses the burst's last 20 ms if another mount lists the directory. That needed an operator in 16 trials of 20.

## The options

| Option | Outcome |
| --- | --- |
| Make the lost changes again | Not built. It was removed once for its bugs, and a change that somebody has read past cannot keep its time or place. |
| Have no bursts in a run | Not built. Every change would wait a round trip, and a lone mount would still lose its last 0.6 s. |
| End only the runs that made or read a lost change | Not built. Runs on one mount tell each other things through the kernel's pages, and an error here is a false success. |
| Spare a run that has lost a lock | Not built. The mount would stay lapsed for as long as the run held the lock, so the shell would be alive and unable to write. |
| **Decide by who may have acted on what was lost** | Chosen. One number for each writer does it: its last batch that had returned to a program in no run. |

## What the rule needed

- **The steward says how much survived, and not only whether all did.** An editor's `mkdir` just before a run's lost burst has a second copy. With a yes or no it would have counted as lost.
  The same answer keeps the files whose commits survived from failing their next `fsync`.
- **A commit that no program called for is not told.** The mount commits a log's appends by itself, and `tarn run . -- make > build.log` opens that log outside the run. Such a commit says no more than the writes did, which any lapse may lose.
  It becomes told when an outsider's close returns without waiting for it, as with `--async-close`.
  On a mount that carried it, it still counted as told, so [3 cuts in 20 needed an operator](attacks/rejoins-and-merges.md) with all work in runs. It is now a run's change, with that mark, if only members have the file open.
  We did not simply stop counting it there, since a program outside could have read it and built on it.
- **The mount waits for its failed runs to end.** A member's changes fail as soon as its run has. But a child that the daemon takes for an outsider could have written a stamp between the rejoin and its death.
- **A barrier waits while the loss is in doubt**, and the estate counts the runs as failed meanwhile, since an heir has no doubt to resolve.
- **A carried batch must be durable, and not only on offer.** The old rule took the same steward's welcome as proof. That was harmless while every lapse ended the runs. Now the welcome must list the batch.

## A wrong guess

We first ended the runs as soon as the steward refused to resume the mount, so that they were dead by the time it had joined again, and no outsider's call failed.
But the keeper gives up on a killed process after a second. If the network failed again just then, that process's last request could be carried out after the rejoin. So runs end when the mount has its next lease, under which such a request fails at once.
The cost is that an outsider's change in those few milliseconds gives `EIO`.

## What it gains

The same trial on real mounts, a cut of 4 s during `tar` beside `git status`, needed an operator in 0 of 20, where it was 16. Twelve of those runs ended with 125, and eight finished.
In the checker's `run-lapses`, every promise held. So it did in 1,500 fresh seeds of the simulator's stalls of runs, where runs outlived a rejoin in 306, and were ended before one in 208.
