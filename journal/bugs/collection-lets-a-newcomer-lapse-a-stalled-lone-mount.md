# A collection let a newcomer lapse a stalled lone mount

**Found by** a tester who attacked [the rule for second copies](../who-keeps-and-who-waits.md).

**How it showed.** `tarn gc` ran while the only mount was stalled just after a rename. The next mount showed the old name, and the first lapsed.

**Cause.** A command did not wait. It suspended that mount, and left a head with no steward.

**Fix.** It waits as a newcomer does, which can take 32 s where it took 8.

**Test.** The case of this name.
