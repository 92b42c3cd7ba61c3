# Another mount's rename published refused stores

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** A program sizes a new file, maps it and stores past the quota. The rename fails on its own mount, but on another it replaces a saved file with one that is mostly zeros.

**Cause.** A loss named the versions up to the file's next truncation, so any `ftruncate` passed for a fresh start, even the writer's own earlier one.

**Fix.** A commit that has not emptied the file carries its loss over to the new versions, on whichever mount it is made.

**Cost.** Two look-ups in memory for each commit.

**Test.** `other-mounts-rename-publishes-refused-stores`.
