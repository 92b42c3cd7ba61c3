# A newcomer lapsed a lone mount that stalled after a quiet minute

**Found by** an independent hunt through e47d27c6.

**How it showed.** The newcomer showed the old name after 8 s, and the first mount lapsed.

**Cause.** It waited only if the head said that the steward was in use. A change can return under any head.

**Fix.** It [no longer asks that](../who-keeps-and-who-waits.md).

**Test.** The case of this name.
