# Stores after an mprotect are published as zeros

**Found by** the author of the fix for read-only mappings.

**How it showed.** A program reads a file through a read-only mapping, makes that writable and stores to it. Its mount stalls, and another mount's rename replaces a saved file with zeros.

**Cause.** The kernel tells the daemon neither of an `mprotect` nor of a store to a page that it has.

**Fix.** The guess that a read-only mapping has no stores was taken out.

**Cost.** To wait for every such mapping [holds up saved files](stalled-mapper-holds-up-a-saved-files-rename.md).

**Test.** `stores-after-an-mprotect-are-published-as-zeros`.
