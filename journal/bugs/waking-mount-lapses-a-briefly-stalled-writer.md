# A mount that woke lapsed a briefly stalled writer

**Found by** an independent hunt through e47d27c6.

**How it showed.** A listing on a dormant mount showed the old name, and the writer lapsed.

**Cause.** A mount that had woken took over as soon as an awake one, which would have brought the copy.

**Fix.** It [waits as a newcomer does](../who-keeps-and-who-waits.md).

**Test.** The case of this name.
