# An earlier store spoilt another mount's later save

**Found by** an independent hunt through e47d27c6.

**How it showed.** A program stored to its mapping and went idle. Another mount then saved the file afresh and synced it, with no fault. The file had the earlier store in place of those bytes.

**Cause.** A healthy mapper was asked for its stores only after a commit, so they landed on top of it.

**Fix.** The first call that changes a file after a commit asks every mapper first ([the design](../stalled-mappers.md#earlier-stores)).

**What is left.** A store that comes between two writes of one commit counts as later than both.

**Test.** `earlier-store-to-a-mapping-spoils-another-mounts-later-save`, `two-mappers-change-one-file-at-once`.
