# A mount that had slept counted a file that nobody held

**Found by** a tester of the core, at f13bc70f.

**How it showed.** Its `df` showed the room as taken, and its first writes after waking gave `EDQUOT`.

**Cause.** It kept what its last steward had said that other mounts held.

**Fix.** A mount forgets that when it falls asleep or begins to poll. Its next steward tells it afresh.

**Cost.** None.

**Test.** `woken-mount-gives-edquot-on-an-empty-volume`.
