# A stalled mapper held up a saved file's rename

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** The rename of a saved file waits 30 s for a stalled mount that has only read it, through a read-only mapping of an O_RDWR descriptor.

**Cause.** Any fill of a page beside a descriptor that could be mapped for writing counted as a store.

**Fix.** The daemon looks at the mappings of the process that faults. If it has the only such descriptor and they are read-only, its mount is asked while it answers, but is not waited for.

**Cost.** A read of `/proc/PID/maps` at each such fill. Stores after an `mprotect` are [not waited for either](stores-after-an-mprotect-are-published-as-zeros.md).

**Test.** `stalled-mapper-holds-up-a-saved-files-rename`.
