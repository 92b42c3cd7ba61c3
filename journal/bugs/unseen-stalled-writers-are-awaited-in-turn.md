# Stalled writers in containers are awaited one by one

**Found by** a tester of [late commits under a daemon in a container](unseen-direct-close-is-overtaken.md). It came with that fix.

**How it showed.** Four mounts each had a byte written to a file of their own, and were paused together. `ls -l` on a healthy mount took 15 s. With five it took 18 s, or 6 s if they were killed. On 9335c3d8 it did not wait.

**Cause.** By reading: such a mount holds no lease that anybody wants, and so is suspected only when its own file is asked for.

**Fix.** That fix was undone.

**Cost.** The bug that it had fixed is open again.

**Test.** `unseen-stalled-writers-are-awaited-in-turn`.
