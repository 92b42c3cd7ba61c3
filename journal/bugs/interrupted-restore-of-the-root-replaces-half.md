# An interrupted restore of the root replaces half

**Found by** a tester of the operator's tools.

**How it showed.** `SIGTERM` ended a restore of a mount's own directory between two exchanges. Some names were the earlier ones, and the rest the later.

**Cause.** `tarn restore` caught no signal.

**Fix.** It looks for a signal for the last time just before the first exchange. After that it runs to its end, and its status says how that went.

**Cost.** A late signal has no effect.

**Still open.** `SIGKILL` or a crash between two exchanges, since no call exchanges several names.

**Test.** `interrupted-restore-of-the-root-replaces-half`.
