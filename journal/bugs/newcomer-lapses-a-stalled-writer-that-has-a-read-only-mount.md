# A newcomer lapsed a stalled writer that had a read-only mount

**Found by** an independent hunt through e47d27c6.

**How it showed.** The newcomer showed the old name after 8 s, and the writer lapsed.

**Cause.** The read-only mount counted as a keeper, though it brings no copy to the next steward.

**Fix.** It [no longer counts](../who-keeps-and-who-waits.md).

**Test.** The case of this name.
