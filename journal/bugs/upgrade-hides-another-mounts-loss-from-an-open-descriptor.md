# An upgrade hid another mount's loss from an open descriptor

**Found by** a tester of the core. It shows on f13bc70f too.

**How it showed.** A mount lost writes, and an fsync there reported that. One through an older descriptor on another mount succeeded, if that mount had been upgraded since.

**Cause.** Neither the losses that a mount had heard of, nor how many of them each handle had been told, were in the estate.

**Fix.** Both are recorded as they change, so they outlast a kill too.

**Cost.** An entry in the estate for each file that has lost writes elsewhere, up to 65,536.

**Test.** `upgrade-hides-another-mounts-loss-from-an-open-descriptor`.

**Since withdrawn**, with its test, when [marks](../marks-of-unsaved-writes.md) replaced the register.
