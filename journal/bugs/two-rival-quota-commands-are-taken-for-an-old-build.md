# `tarn quota` still blamed an old build if it had two rivals (open)

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** One command set a first limit, a second removed the quota before it was counted, and a third began to set another. The first failed, and said that the steward knows nothing of quotas. Three loops of such commands showed it within a minute, with no fault. It is no regression.

**Cause.** `count` blames the steward [if there is a record that has not been counted](rival-quota-command-is-taken-for-an-old-build.md). That record can be the third command's, made after the compaction.

**Not fixed.** Counting again before blaming the steward would only make it rarer, since the rivals can do the same again. The command needs to tell its own record from a later one, or to ask the steward.

**Test.** `two-rival-quota-commands-are-taken-for-an-old-build`, which is expected to fail.
