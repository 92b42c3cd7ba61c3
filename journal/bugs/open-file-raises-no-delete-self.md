# An open file that another mount removed raised no `DELETE_SELF`

**Found by** a tester of the fix for [racing unlinks](racing-unlinks-raise-no-delete-self.md). It is the same on 0c457dc2.

**How it showed.** A file with one name was watched and open, and another mount removed it. No `DELETE_SELF` came, then or after the close. A removal on the watching mount raises it at the close.

**Cause.** By reading: a name that is in use cannot be dropped when the removal is replayed, and nothing drops it at the close.

**Fix.** Its names are [pruned again after its last release](cached-name-keeps-delete-self-back.md).

**Test.** `open-file-raises-no-delete-self`.

**Attacked.** The case fails on 9335c3d8. [Other removals](cached-name-keeps-delete-self-back.md) showed no harm.
