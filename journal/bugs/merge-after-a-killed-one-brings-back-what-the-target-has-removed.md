# Merge after a killed one brings back what the target has removed

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** A merge was killed after it had put a file in place. The target removed that, and the next merge brought it back with status 0.

**Cause.** A removal or a revert looked like a path that the killed merge had never reached.

**Fix.** The base of such a path is unknown, unless [the private directory shows](../safe-merges.md#after-a-kill) that its step was not taken.

**Test.** `merge-after-a-killed-one-brings-back-what-the-target-has-removed`.
