# A run told of lost work whose file was still open

**Found by** a tester of the clients. It shows on f13bc70f too.

**How it showed.** A kill lost the write of `job > result && publish` in a run. "published" got out, since a helper had inherited the job's output.

**Cause.** The gate was shut only at the handle's release.

**Tried.** Any failed close of that handle that tells its writer nothing shuts it, other than an `exec`'s.

**Cost.** A child's exit can end the run before the writer has been told, and has said so. The status would have been 125 anyway.

**Undone.** A tester showed that [this fix lost data](ended-run-empties-a-file-that-it-was-rewriting.md). [A later rule](../runs-that-lose-work.md) has ended the bug.

**Test.** `run-tells-of-lost-work-whose-file-is-still-open`.
