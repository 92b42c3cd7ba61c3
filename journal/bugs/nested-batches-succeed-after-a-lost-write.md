# Nested batches on two mounts succeeded after a lost write

**Found by** a tester of the clients.

**How it showed.** A command that writes to two volumes runs as `tarn batch A -- tarn batch B -- COMMAND`. A's daemon is killed and restarted, the command's write there is lost, and the status is 0, with no warning.

**Cause.** A process carries one tag, and a batch answered only for the handles of those that carried its own.

**Fix.** The tag decides only whose closes are deferred. A batch answers for the handles of all its maker's other descendants too, unless an inner batch on the same mount does.

**Cost.** While a mount has a batch or a run, a non-member's writable open or close reads its ancestors' `status`.

**Test.** `nested-batches-succeed-after-a-lost-write`.
