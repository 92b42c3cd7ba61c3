# A rewrite that is slow to begin is cut short

**Found by** [the promise check](../promise-checks.md), with no fault: two mounts' quick rewrites of one file mixed.

**Cause.** A recall chose between 0.1 s and 1 s before it had the file's turn. An `open` with `O_TRUNC` that had the turn, but had staged nothing yet, got 0.1 s, and its truncation was committed as soon as it was staged.

**Fix.** The recall looks again once it has the turn, and goes back to waiting if a rewrite has begun.

**Also tried.** 256ace25 gave a second to any first change that was not yet staged. The case held with that too. But it is still a guess made before the turn: by reading, it misses an `open` that follows
other staged writes, and one that takes the turn just after the look.

**Test.** `rewrite-that-is-slow-to-begin-is-cut-short`.
