# An interrupted restore keeps the quota full

**Found by** a tester of the operator's tools.

**How it showed.** After Ctrl-C, the half-made copy stayed in a hidden directory, and the same command then failed for the quota.

**Cause.** `tarn restore` caught no signal.

**Fix.** `SIGINT`, `SIGTERM` and `SIGHUP` end the copying, and the copy is removed. `tarn copy` shares that code, and so now tidies up after a hangup too. Under `nohup` both go on.

**Cost.** The command ends only once it has removed the copy.

**Still open.** `SIGKILL` or a crash leaves the copy (`killed-restore-keeps-the-quota-full`). Nothing was built. A lock alone would not make it safe to remove: a restore of f13bc70f holds none, and a stalled one can lose its own, and either would then put a tree with holes in place. So the owner and the remover would each have to win a rename of the directory first.

**Test.** `interrupted-restore-keeps-the-quota-full`.
