# A change that had failed took effect

**Found by** an audit of the weakened promises.

**How it showed.** With the steward paused and the store down, each of ten kinds of call gave `EIO`, and both mounts later found its change.

**Cause.** A change is made first, and its call then waits for a second copy. If that took 40 s, the call gave `EIO`, and only a create, a link or a lock was taken back.

**Fix.** A rename that replaces nothing and a change of attributes are [taken back](../failed-calls.md) too. A call whose change cannot be waits until its outcome is known, or its program is killed.

**Cost.** Such a call, if an outage catches it in its first second or two, waits for the whole outage. It holds its directory's or file's lock in the kernel meanwhile.

**Test.** `failed-change-takes-effect`.
