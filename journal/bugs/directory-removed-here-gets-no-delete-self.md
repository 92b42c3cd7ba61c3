# A directory that was removed here got no DELETE_SELF

**Found by** a tester of real programs.

**How it showed.** One mount empties a directory, and another removes it while a program there is still inside. When that program leaves, the directory's watch gets no DELETE_SELF, and is never ended.

**Cause.** The daemon's record kept a directory's name after an `rmdir` on its own mount. The replay of the other mount's earlier change opened the directory by that name, which the kernel then cached again. It raises the event only as it drops the last name.

**Fix.** An `rmdir` takes the name out of the record.

**Cost.** None.

**Test.** `directory-removed-here-gets-no-delete-self`.
