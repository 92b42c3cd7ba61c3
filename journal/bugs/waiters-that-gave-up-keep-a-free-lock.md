# Waiters that had given up kept a free lock

**Found by** the first hunt, at ae38934.

**How it showed.** After 64 programs had each waited for a lock and given up, `flock -w 5` timed out although nobody held the lock.

**Cause.** A wait that was interrupted kept its place in the stored queue. The next waiter left the lock to each such place for a quarter of a second.

**Fix.** A wait that ends without the lock leaves the queue. That is done in the background, so that a signal does not wait for a lease. The places of a
mount that has died or been suspended never counted.

**Cost.** One transaction for each wait that is given up after a quarter of a second.

**Test.** `waiters-that-gave-up-keep-a-free-lock`.

**Attacked.** For 15 s, four programs on two mounts for each kind of lock reopened a file, locked or upgraded, and gave up at random. No lock had two holders, and none was left.
