# Another mount's fresh save could not be renamed

**Found by** a tester of the core.

**How it showed.** A file that lost writes and that another mount has saved afresh still gives EIO for chmod, rename and its directories' renames.

**Cause.** Only a mount's own commit ended its loss.

**Fix.** Any mount that writes the file afresh, or reports the loss, ends it in [the register of unsaved writes](../register-of-unsaved-writes.md), and the first mount heeds that.

**Cost.** None.

**Test.** `other-mounts-fresh-save-cannot-be-renamed`.
