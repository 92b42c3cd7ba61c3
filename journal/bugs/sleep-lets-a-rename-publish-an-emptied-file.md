# A sleep lets a rename publish an emptied file

**Found by** a tester of the fixes to losses and lapses. It is still open.

**How it showed.** A minute after a loss, its mount falls asleep. Another mount's rename then replaces a saved file with the emptied one.

**Cause.** The register is only in memory, and a dormant mount tells nobody. No fix was tried. To stay awake would have an idle mount make requests for ever, and to store the losses in the head needs a new level.

**Test.** `sleep-lets-a-rename-publish-an-emptied-file`.
