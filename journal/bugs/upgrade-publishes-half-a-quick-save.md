# An upgrade published half of a quick save

**Found by** the checker's `upgrades`, once, in CI.

**How it showed.** Twice in 0.3 s, a mount read the first 4,160 bytes of another's rewrite, followed by the rest of the older version. Only those two reads were kept.

**Cause.** The checker's rewrite writes 4,112 bytes too many, and then cuts them off. So that was a whole `pwrite` for a file of 48 bytes, without the `ftruncate` that followed.
An upgrade commits what is staged, since an heir gets no staged bytes. It gave time only to a file that had been emptied. Any other it committed at once, and it held the `ftruncate` back for the heir.
So other mounts saw the file half saved for as long as the daemon was being replaced. Nothing was lost. vim saves in the same way.

That run's history is gone, so this is an inference. But a stress of only that workload, with one upgrade after another, gave the same verdict, and its history had a rewrite of 307 ms across the handover.

| Longest sleep after the `pwrite` | Upgrades | Violations before | After |
| --- | --- | --- | --- |
| none | 175 | 0 | not run |
| 20 ms | 175 | 1 | 0 |
| 200 ms | 105 | 9, by the new judge | 0 |
| 2 s | 70 | not run | 0 |

Two more ways led to the same thing, even with `O_TRUNC`. From its third try on, the daemon committed any rewrite that outlasted 150 ms of the pause, which the case shows.
And, from the code, a commit that it had chosen beforehand could get its turn only after the next rewrite had begun.

**Fix.** An upgrade never commits the writes of a descriptor that has been open for under a second. It waits for such saves as it does for rewrites, and lets their calls pass during the pause.
If they keep overlapping, its third try holds new opens back until the last has ended or has had its second.

| Option | Why not |
| --- | --- |
| Only tell the judge that an upgrade commits, as the manual says | Half of the quickest save would still be shown and stored, and promise 23 would still be broken. |
| Wait for every descriptor's close | A database never closes. |
| Keep trying with short pauses | A mount on which saves always overlap could never be upgraded. |

**Cost.** An upgrade can take a second longer to begin, and its pause is up to 0.85 s longer among overlapping slow saves. In one run each of `upgrades` on crowded cores, the median of 24 upgrades took 1.5 s before and 1.2 s after, and none was refused.

**What is left.** A descriptor that has been open for longer is committed as far as it has got. [The judge now knows that](../changed-tests.md#a-slow-rewrite-across-an-upgrade).

**The wait of 8.4 s** in the same run seems to have nothing to do with it. Four runs on crowded cores, with and without the fix, had longest waits of 9 to 13 s and no violation. They were for the contested locks and nests of directories, and none was a rewrite.

**Test.** `upgrade-publishes-half-a-quick-save`. Its first version failed with the fix too, because starting `tarn upgrade` closed duplicates of the savers' descriptors.

## The runs afterwards

`upgrades` and `replacements` then ran 33 times with new seeds, plain and cached, four at a time on five cores. None found a wrong byte. `upgraded-races` passed twice, and `upgraded-batches` once.
`upgraded-runs` was ended by its time limit of four minutes, and has no verdict. Side by side in `upgraded-races`, the median upgrade took 1.3 s with the fix and without it.

**One failed, and that is open.** With a fifth scenario on those cores and a load average of 700 to 840, `upgrades` with seed 203 had one `msync` give `EIO`. Its mount had asked another to save the mapped file.
That one's heir took 8 s to serve, and the steward, which passes the question on, was itself being replaced for 4.5 s. The asker still had its read lease, and its roster showed the holder at work. So it gave up after its 5 s.
Counting only the time in which a steward can be reached would probably have spared it. That has not been tried, and has no case. Nor has the build from before the fix been run under that load.
In the same minutes `upgraded-races` had one upgrade refused, and calls waited for up to 38 s, most of them for contested locks.
