# A failed restore accepts a loss unseen

**Found by** a tester of the fixes. **A fix caused it.**

**How it showed.** A restore failed for a damaged file with two names. `sync FILE && mv` then published another damaged file in that tree.

**Cause and fix.** [The first fix for restores of such trees](restore-cannot-replace-a-file-that-lost-writes.md) synced files before it knew that they would go. It now looks first.

**Tests.** `failed-restore-accepts-a-loss-unseen`, and `restore-cannot-replace-a-lost-file-with-two-names`, which the same tester found.
