# The fsync of another mount's descriptor missed a reported loss

**Found by** a tester of the core.

**How it showed.** A worker's fsync reported its lost writes. The fsync of a descriptor that another mount had held open throughout then succeeded.

**Cause.** Only the losing mount marked its handles, and the first fsync anywhere took the loss out of every copy of the register.

**Fix.** A mount counts the losses that it hears of, and remembers each file's last after it has ended. A handle has the count at its opening, and its next fsync fails once for a later loss that the file still has.

**What is left.** A mount that is cut off from the loss until its end never hears of it. An heir [no longer forgets](upgrade-hides-another-mounts-loss-from-an-open-descriptor.md) the losses that have ended. An fsync on a mount with unsynced writes of its own to that file [still passes over it](writers-fsync-skips-a-stalled-mounts-writes.md).

**Cost.** Up to 65,536 entries in each mount's memory.

**Test.** `fsync-of-another-mounts-descriptor-misses-a-reported-loss`.

**Since withdrawn**, with its test, when [marks](../marks-of-unsaved-writes.md) replaced the register.
