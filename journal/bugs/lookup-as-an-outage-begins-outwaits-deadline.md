# A call that was looking up a directory as an outage began waited beyond its 40 s

**Found by** [the promise check](../promise-checks.md#runs-at-5a015242).

**How it showed.** A `symlink` waited for 49 s, to the end of an outage. No other call on its mount was in that directory, and it began within 3 ms of the first call there to find no read lease.
With one program on each mount that calls `stat` on deep paths, 3 of 110 mounts had such a wait at 5a015242, and 2 of 70 at 9335c3d8. With no directories on the paths, none of 40 did.

**Cause.** The kernel's stacks show the late calls waiting in a directory's LOOKUP, and later in the GETATTR that follows it. The rest is by reading. A lookup reads the name twice, the second time to decide whether the kernel may cache it
(`admit` in `fuse/src/cached_names.rs`). If the read lease ends between the two, the second waits for 40 s, and its failure only means that the name is not cached. The lookup succeeds,
so no failure is noted (`requests/dispatcher.rs`), and the call's next request has a fresh deadline, unless another thread's lookup or `stat` has just failed.

**Fix.** The second read no longer waits: if it cannot be answered at once, the name is not cached. To note its failure instead would have failed a lookup that had its answer.

**Test.** `lookup-as-an-outage-begins-outwaits-deadline`. It is a race, and often held before too.
