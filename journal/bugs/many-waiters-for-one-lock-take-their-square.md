# Many waiters for one lock took time that grew with their square

**Found by** a tester of limits, as "thousands of waiters slow a mount down".

**How it showed.** Handing one `flock` through 3,000 threads had taken 16 s of the daemon's processor time when the case gave up. As many locks that nobody else wanted took 1.4 s.

**Cause.** Every change of a file's locks woke all its waiters, and each ran a transaction.

**Fix.** Of the waiters on a mount that ask for the very same lock, and hold nothing on the file, 16 contend and the rest stand in line (`fs/src/locks/contenders.rs`). Those in line would get the same answer, so that can make no deadlock.
One whose owner is given a lock by another thread leaves the line within a second. The same load takes 2.4 s.

**Left.** Waiters for different ranges of one file all contend.

**Test.** The case of this name.
