# Root's call gave `ESTALE` after a cut or the steward's death, under a daemon that could not see it

**Found by** a developer who was working on related bugs, and first recorded in 49e4113c.

**How it showed.** Another mount kept changing the owners of four directories, while root changed their modes. When the steward was killed, a `chmod` nearly always failed.

**Cause.** Such a call spends much of its time waiting for the lease that [keeps its inode for the second try](unseen-root-loses-races.md). If the request was lost with the link to the steward, it counted as granted.
If the mount had no read lease, none was made.

**Fix.** The call waits for a steward, as any other would, and asks again until it has been granted the lease (`Mount::reserve_patiently`).

**What is left.** The lease can still be lost between its grant and the second try, and the kernel makes no third. That is the likely cause of the 3 failures in 40 runs that remained.
So `unseen-root-loses-a-race-with-a-new-steward` and `unseen-root-loses-a-race-across-a-cut` are expected to fail, though they usually hold.

**Why no fix is possible** for that. Say that the kernel has checked the second try by one owner, and the mount is cut off before the request is served. The other mounts must go on, and one gives the file to a stranger.
The real root and root of a namespace have then sent the same request, and only the first may succeed. The kernel cannot be asked a third time, so both must fail.

**Why its cause stays.** Both cases hold at 71999aae, which took a capability over one user for a capability over all. That let root of a namespace [take a stranger's file](unseen-root-loses-races.md),
which is worse than an error that changes nothing.

**Cost.** None: the call would have waited for the steward next. No format or protocol changed.

**Test.** `a_reservation_outlasts_a_change_of_steward`, in the simulator.

**Attacked.** Eight such calls met a lasting cut from everything, one from the other mounts alone, and an outage of the store. Each gave `EIO` after 40 s, or 41.7 s at most.
After a SIGTERM during the cut they did the same, and the daemon ended in 50 s, as at 71999aae. With no outage it ended in 0.1 s.
