# A silent run outlived its lost work

**Found by** a tester of the clients. It shows on f13bc70f too.

**How it showed.** A kill lost the write of `job > result && cp result data` in a run. The run went on, and emptied `data`.

**Cause.** [An untold loss](run-tells-of-work-that-an-exit-has-lost.md) only failed later barriers, which a run without output never asks for.

**Tried.** It now ends the keeper's wait for a failure, so the run's programs are killed. Until then their changes give `EIO`. It is noted before the failed close is answered.

**Cost.** Once a mount has had such a loss, each change beside a run looks at its caller once more.

**Undone.** A tester showed that [this fix lost data](ended-run-empties-a-file-that-it-was-rewriting.md). [A later rule](../runs-that-lose-work.md) has ended the bug.

**Test.** `silent-run-outlives-its-lost-work`.
