# An open file that another mount removes raises no `DELETE_SELF` (open)

**Found by** a tester of the fix for [racing unlinks](racing-unlinks-raise-no-delete-self.md). It is the same on 0c457dc2.

**How it showed.** A file with one name was watched and open, and another mount removed it. No `DELETE_SELF` came, then or after the close. A removal on the watching mount raises it at the close.

**Cause.** By reading: a name that is in use cannot be dropped when the removal is replayed, and nothing drops it at the close.

**Test.** `open-file-raises-no-delete-self`, which is expected to fail.
