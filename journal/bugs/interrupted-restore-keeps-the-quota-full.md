# An interrupted restore keeps the quota full

**Found by** a tester of the operator's tools.

**How it showed.** After Ctrl-C, the half-made copy stayed in a hidden directory, and the same command then failed for the quota.

**Cause.** `tarn restore` caught no signal.

**Fix.** `SIGINT`, `SIGTERM` and `SIGHUP` end the copying, and the copy is removed. `tarn copy` shares that code, and so now tidies up after a hangup too. Under `nohup` both go on.

**Cost.** The command ends only once it has removed the copy.

`SIGKILL` has [an entry of its own](killed-restore-keeps-the-quota-full.md).

**Test.** `interrupted-restore-keeps-the-quota-full`.
