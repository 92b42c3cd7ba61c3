# An unlock forgot that its file had lost the work

**Found by** a tester of the fixes to heirs and failed calls.

**How it showed.** An unlock still succeeds after refused stores if the holder has repeated or widened its lock or taken a shared one, or the daemon was upgraded.

**Cause.** [The first fix](unlock-succeeds-though-its-file-lost-the-work.md) noted the count of losses afresh unless the owner had gained a lock, and an heir began at 0.

**Fix.** The count stays for as long as the owner has any exclusive lock. An heir does not know it, and so asks about any unreported loss.

**Cost.** None.

**Test.** `unlock-forgets-that-its-file-lost-the-work`.
