# Two upgrades of a `flock` waited for each other

**Found by** the first hunt, at ae38934.

**How it showed.** Two programs held a shared `flock`, and both asked for an exclusive one. Neither ever got it, though both do on a local disk.

**Cause.** Tarn kept the shared lock during the wait, as is right for `fcntl`. Linux gives a `flock` up first.

**Fix.** If a blocking upgrade of a `flock` meets a conflict, the shared lock is given up before the wait.

**Cost.** None. As on a local disk, an upgrade that is interrupted leaves no lock.

**Test.** `flock-upgrade-deadlocks`.

**Attacked.** For 15 s, four programs on two mounts for each kind of lock reopened a file, locked or upgraded, and gave up at random. No lock had two holders, and none was left.
