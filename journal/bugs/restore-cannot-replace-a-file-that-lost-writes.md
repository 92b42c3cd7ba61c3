# A restore cannot replace a file that has lost writes

**Found by** a tester of the operator's tools. **A fix caused it**: the bar on renaming such a file.

**How it showed.** After a daemon's kill had left a file half written, `tarn restore --replace` of it, or of any directory above it, failed with `EIO` at every try.

**Cause.** A restore exchanges the copy with the old tree, and that renames the damaged file too.

**Fix.** If the exchange gives `EIO`, the restore syncs the old tree's files, which reports their losses, and tries once more.
First it tries to link each file that has a name outside the tree. If one is barred, it syncs none, and names that file. An error after that names the files whose reports it has taken.

**A first fix** synced every file with one name. A tester showed that it then still failed for a file with two, having used up the others' reports, so that `sync FILE && mv` published half a file.
**A second** linked every file to find the damaged ones. That committed healthy files' half-done rewrites before it failed, and could not link another user's file.

**What is left.** A restore that is killed between those syncs and its exchange has taken the reports and given none.

**Tests.** `restore-cannot-replace-a-file-that-lost-writes`, `restore-cannot-replace-a-lost-file-with-two-names` and `failed-restore-accepts-a-loss-unseen`.
