# An unmapping amid an overwrite spun for ever

**Found by** a tester who attacked [the bound on the lanes](../lanes-backlog.md).

**How it showed.** `munmap` hung, and its daemon spun, while a `write` that was half-way through had gone over that file's unsaved bytes. It took over 4 MiB of those before the bound, and 1 MiB beside a backlog since.

**Cause.** The commit of the earlier writes spilled the file until they had room in the lanes. The bytes that the call has displaced are kept apart, and are not spilled.

**Fix.** With nothing left to spill, it gives up parting them, and its caller waits for the call to end (`fs/src/commit/unattended.rs`).

**Test.** The case of this name.
