# A directory's rename after a rejoin published an empty file

**Found by** a tester of the core.

**How it showed.** After a lapse and --rejoin, a directory swap succeeds over a still-open file whose writes were lost, and an empty file replaces the saved one.

**Cause.** Writes that a lapse had doomed entered the record of losses only when their last handle was released.

**Fix.** They enter it as soon as any call consults it after the rejoin.

**Cost.** None.

**Test.** `directorys-rename-after-a-rejoin-publishes-an-empty-file`.

**Since withdrawn**, with its test, when [marks](../marks-of-unsaved-writes.md) replaced the register.
