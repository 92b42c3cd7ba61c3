# A directory's rename published a linked file that had lost writes

**Found by** a tester of the core.

**How it showed.** After a kill with --restart, a directory's rename replaces a saved file with an emptied one and no call fails, if the file came there by link.

**Cause.** The search climbed from the directory in which the file was made or to which it was last moved. Links do not change that.

**Fix.** If an incomplete file has several links, or no name in that directory, the moving tree is searched for it.

**Cost.** While the caller has an unreported loss, a directory's rename lists that file's directory, and perhaps the moving tree. That was not measured.

**Test.** `directorys-rename-publishes-a-linked-file-that-lost-writes`.

**Since withdrawn**, with its test, when [marks](../marks-of-unsaved-writes.md) replaced the register.
