# An outsider's `syncfs` let a run tell of lost work

**Found by** a tester of the clients. It shows on f13bc70f too.

**How it showed.** A kill lost the write of `job > result && publish` in a run. "published" got out if a program outside had called `syncfs` first.

**Cause.** The gate used the list that was made for `tarn umount`, to which anybody's sync counts as having told.

**Tried.** Only a close, write or fsync through that very handle counts.

**Cost.** A member that has been told through another descriptor has its run ended as it lets go of the first.

**Undone.** A tester showed that [this fix lost data](ended-run-empties-a-file-that-it-was-rewriting.md). [A later rule](../runs-that-lose-work.md) has ended the bug.

**Test.** `outsiders-syncfs-lets-a-run-tell-of-lost-work`.
