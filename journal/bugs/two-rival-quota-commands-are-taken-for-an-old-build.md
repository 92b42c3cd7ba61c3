# `tarn quota` still blamed an old build if it had two rivals

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** One command set a first limit, a second removed the quota before it was counted, and a third began to set another. The first failed, and said that the steward knows nothing of quotas. Three loops of such commands showed it within a minute, with no fault. It is no regression.

**Cause.** `count` blames the steward [if there is a record that has not been counted](rival-quota-command-is-taken-for-an-old-build.md). That record can be the third command's, made after the compaction.

**Fix.** The steward is never blamed. Quotas came in version 11 of the protocol, and a mount joins only a steward of its own version, so every steward that the command can meet knows of them.
If the volume has not been counted, a rival is the reason, and the command begins again.

**Cost.** Another count, in that race alone.

**Test.** `two-rival-quota-commands-are-taken-for-an-old-build`.

**Attacked.** The case fails on 9335c3d8 and holds at 9616c64b. The command ended with the right count beside a paused, killed or cut-off mount, under a read-only or frugal steward, on a fork, with a fast log, and among three rivals. With a damaged index it failed, and did not loop.
