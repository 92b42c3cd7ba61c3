# Fork made beside an unsaved write cannot be brought up to date

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** With no fault, updating a fork from its parent fails half-way with `EIO`, if the parent had a file open with unsynced writes when it was forked.

**Cause.** The old file was checked as if it were being published.

**Fix.** A loss does not keep a file from going, as it does not for `rm`.

**Test.** `fork-made-beside-an-unsaved-write-cannot-be-brought-up-to-date`.
