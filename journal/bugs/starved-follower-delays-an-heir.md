# A killed daemon's follower starves, and the heir comes ten seconds late

**Found by** the checker's `replacements`, in [one run of six](../replacing-a-daemon.md#an-heir-that-came-late), on a machine that was also running the reproducers.

**Cause.** A follower is pinned to one processor, in the idle class, where it gets 3 parts of the time for another thread's 1,024. The escort brings back one that stalls, but a kill ends the escort first.
The follower is then the last thread to end, so it is the one that must free the daemon's memory. The sentinel rightly starts no heir while a thread is runnable. An upgrade's exit goes the same way.

**Evidence.** The failed run left no trace of its threads, so this is the only cause that we could make give its symptom, and not a record of that run. We paused a daemon until it had a real follower in the idle class,
put spinners on that processor, and killed it.

| Daemon | Spinners | The heir came after |
| --- | --- | --- |
| In a session of its own, which the scheduler's autogroups give a share | 8 | 0.1 to 0.6 s |
| With `--foreground`, as in the checker | 8 | 0.4 to 0.5 s |
| The same, after writing 64 MiB | 4 | 5.7, 5.7, 6.1 and 11.5 s |

**Wrong guess.** The longest waits of passing runs were near multiples of 5 s, so we looked for a timer. None is on the way to an heir. The checker's lingering reads sleep for 5 s.

**Fix.** At a daemon's death, the sentinel first gives all its threads the usual class and processors. It does so without a bequest too, since it waits only 5 s to tell the other mounts.
Not waiting for runnable threads would be wrong: one may be about to take a request, which nobody would answer.

**Test.** `starved-follower-delays-an-heir` showed 14.8, 9.4 and 14.3 s before, and holds now.
