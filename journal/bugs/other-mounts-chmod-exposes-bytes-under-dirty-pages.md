# Another mount's chmod exposed the bytes under dirty pages

**Found by** a tester of the core.

**How it showed.** With no fault, another mount's chmod exposes bytes that a mapping has overwritten, and its rename publishes zeros (same cause as other-mounts-fsync-skips-dirty-pages).

**Cause.** As for [an fsync](other-mounts-fsync-skips-dirty-pages.md), no recall reached those pages.

**Fix.** The same question is asked before a grant, a rename and a link.

**Cost.** See the register's entry.

**Test.** `other-mounts-chmod-exposes-bytes-under-dirty-pages`.
