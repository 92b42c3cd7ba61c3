# Newcomer lapses a stalled lone mount

**Found by** a developer who gave the known lapses their cases.

**How it showed.** The only mount stalls for 20 s just after a rename. A new mount lists that directory meanwhile, and the first lapses.

**Cause.** The rename has no second copy, and a newcomer waits only 8 s for a steward whose port is open (journal/second-copy.md).

**Still open.** No fix was built.

**Test.** `newcomer-lapses-a-stalled-lone-mount`, which is expected to fail.
