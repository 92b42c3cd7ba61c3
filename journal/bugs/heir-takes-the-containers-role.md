# An heir took the container's role

**Found by** a tester of others' leads.

**How it showed.** If a mount's `credential_process` is failing during `tarn upgrade`, the upgrade succeeds, and the mount signs with the role of its task or pod from then on.

**Cause.** An heir began [the chain of sources](failed-renewal-takes-the-containers-role.md) afresh.

**Fix.** Settings alone choose the source, so the trial fails and the old daemon goes on. Only the choice of a profile depends on files, so a daemon puts that in its heir's environment.

**Cost.** None.

**Test.** `heir-takes-the-containers-role`.
