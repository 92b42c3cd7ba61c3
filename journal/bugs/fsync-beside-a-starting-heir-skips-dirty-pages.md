# An fsync beside a starting heir skipped dirty pages

**Found by** a tester of the core.

**How it showed.** Another mount's fsync succeeded without the stores to a mapping whose daemon was being replaced.

**Cause.** The heir's join struck the mapping off the register.

**Fix.** The estate keeps that entry, and an heir answers no question until it has its handles.

**Cost.** A record for each commit of a mapped file.

**Test.** `fsync-beside-a-starting-heir-skips-dirty-pages`.
