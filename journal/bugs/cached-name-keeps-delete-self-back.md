# A cached name keeps `DELETE_SELF` back (open)

**Found by** a tester of the fix for [racing unlinks](racing-unlinks-raise-no-delete-self.md). It is the same on 0c457dc2.

**How it showed.** Another mount removed one of a file's two names. Seconds later a watch was added, and its own mount removed the other name, or renamed a file over it. No `DELETE_SELF` came, in any run.
Nor did one at the close, for an earlier watch on a file that was open throughout.

**Cause.** The kernel still has the first name, which keeps the inode. The event came as soon as that name was looked up, and on time if this kernel had never seen it.
`raise_own_deletions` has the name dropped only if the file was watched at the first removal, and is not open at the second.

**Test.** `cached-name-keeps-delete-self-back`, which is expected to fail.
