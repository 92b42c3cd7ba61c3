# A hole in an append moves with it (open)

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** With no fault. B had an uncommitted write of 10 bytes in an empty file. A appended 20, punched bytes 4 to 8, and closed. After B's close the zeros were at 14 to 18.
A hole at the record's start was dropped, and the file was that much shorter. It can happen whether or not the append was committed before the hole.

**Cause.** A hole leaves no extent, so `Merge::of` finds only appends, and moves them with the gaps between them. [The fix for writes](write-over-an-own-append-moves-with-it.md) marks only the bytes that are written.

**Test.** `hole-in-an-append-moves-with-it`, which is expected to fail. If zeros are written instead, B's close is refused.
