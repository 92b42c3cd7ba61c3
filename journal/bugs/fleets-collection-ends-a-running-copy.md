# A fleet's collection ended a running copy

**Found by** [a tester who had not written it](../crossing-large-files-and-keys.md).

**How it shows.** `tarn gc --all` on a bucket of backups made a `tarn copy` fail with "it has changed since this command began". Nothing was damaged, but the next copy began afresh.

**Cause.** A copy's target is paused, and a pass begins an epoch, which gives up the draft.

**Fix.** A volume with a draft has nothing to free. A pass that begins while the copy is still comparing can end it as before, when nothing has been sent yet.

**Test.** `fleets-collection-ends-a-running-copy`.
