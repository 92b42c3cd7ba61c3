# After a rejoin, a server wrote under its client's lost lock

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** A job held `flock` while an unrelated process wrote for it. After a lapse that process overwrote the next holder's work, and the job exited with 0.

**Cause.** Only the processes that had the locked file open, and their descendants, were refused.

**Fix.** A mount [rejoins by itself only if nothing is lost](../rejoining-only-without-loss.md). It refuses everybody's changes until each lost lock has been given up.

**Cost.** One idle holder of a lost lock keeps its whole mount from writing, until it ends or an operator runs `tarn rejoin`.

**Test.** `server-writes-under-a-lost-lock`, and `a_lost_lock_is_not_mistaken_for_a_held_one`.
