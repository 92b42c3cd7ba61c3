# Fork made during a merge takes it back later

**Found by** an independent hunt through e47d27c6.

**How it showed.** A fork that is made while its parent is being merged into inherits `.tarn-merge-*`. A later merge into that fork silently replaces one of its files.

**Cause.** The inherited directory passed for a killed merge's, and an edit through a second link for a save to be given back.

**Fix.** A private directory never holds a save, so nothing is given back. See [the design](../safe-merges.md).

**Test.** `fork-made-during-a-merge-takes-it-back-later`.
