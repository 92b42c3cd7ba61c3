# A short cut lapsed the steward's mount if its machine had two

**Found by** an independent hunt through e47d27c6.

**How it showed.** A `mkdir` returned during the cut, the other machine listed the directory without it, and its mount lapsed.

**Cause.** A deputy that was late gave way to the mount beside the steward.

**Fix.** While a writer is at work on another machine, [only such a one is deputy](../who-keeps-and-who-waits.md).

**Test.** The case of this name.
