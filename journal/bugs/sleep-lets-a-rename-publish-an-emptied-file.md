# A sleep lets a rename publish an emptied file

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** A minute after a loss, its mount falls asleep. Another mount's rename then replaces a saved file with the emptied one.

**Cause.** The register is only in memory, and a dormant mount tells nobody.

**Fix.** The steward's mount stays awake while it knows of a loss whose file still has a name and lacks those writes. Keeping every such mount awake failed `ended-loss-comes-back-and-fails-a-saved-file`. So the loss is still forgotten if that mount leaves while the others sleep. To store the losses would need a new level.

**Cost.** Such a volume's steward replaces the head every 6 s until the file is synced, rewritten or removed.

**Test.** `sleep-lets-a-rename-publish-an-emptied-file`. It required the mount to fall asleep. It now waits for a twin on another volume to, whose later loss has been reported.
