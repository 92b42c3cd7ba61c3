# A member that dropped root after connecting spoke as root

**Found by** a tester of the fixes to commands and runs.

**How it showed.** A member that connects to a Unix server and then drops root is still root to SO_PASSCRED.

**Cause.** [The first fix](unix-socket-through-a-run-speaks-as-root.md) took the ids once, but the kernel stamps each write.

**Fix.** The keeper reads with `SO_PASSCRED` too, and passes each piece on under the ids that it came with.

**Cost.** None.

**Test.** `member-that-drops-root-after-connecting-speaks-as-root`.
