# A purged parent fails a detached fork's reader

**Found by** a tester of the fixes. **A fix caused it:** [a purge's plugs](late-put-brings-a-purged-secret-back.md).

**How it showed.** A mount of a fork's snapshot, with read-only keys, gave `EIO` once the fork had been detached and its former parent purged.

**Cause.** Such a reader looks for a detach only when an ancestor lacks an object, and a plug is there but empty.

**Fix.** An ancestor's empty answer makes it look too.

**Test.** `purged-parent-fails-a-detached-forks-reader`.
