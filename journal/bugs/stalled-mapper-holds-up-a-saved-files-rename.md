# A stalled mapper held up a saved file's rename

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** The rename of a saved file waits 30 s for a stalled mount that has only read it, through a read-only mapping of an O_RDWR descriptor.

**Cause.** Any fill of a page beside a descriptor that could be mapped for writing counted as a store.

**Still open.** Commit ed0cdb3d looked at the mappings of the process that faults, and did not wait for those that were read-only. This case held, but [stores after an `mprotect` were lost](stores-after-an-mprotect-are-published-as-zeros.md), so that was undone.

**Test.** `stalled-mapper-holds-up-a-saved-files-rename`.

**Since fixed** by [the marks](../marks-of-unsaved-writes.md).
