# A walk down a deep chain took quadratic time

**Found by** CI, when `a_deep_chain` ran out of its ten minutes.

**How it showed.** A daemon used more than a core while a program entered 20,000 nested directories in turn.

**Cause.** [A fix](rename-below-a-moved-directory-gives-einval.md) had each GETATTR of a directory check its ancestors, up to one that was known to be in place. A stack showed the daemon in that walk.

**Fix.** It stops after 64, and goes on only for a rename.

**Cost.** A look at the caller, for such a GETATTR. One that cannot be inspected still gets the whole walk.

**Test.** `a_deep_chain` in `crates/tarn/tests/hostile`.
