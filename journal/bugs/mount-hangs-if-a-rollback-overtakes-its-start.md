# A mount hung if a rollback overtook its start

**Found by** a tester of the operator's tools.

**How it showed.** If a rollback lands while tarn mount starts, the mount hangs for 25 s and fails, blaming earlier mounts that could not be recovered.

**Cause.** Its store refuses every head after a rollback, and the election asked again until its deadline.

**Fix.** It fails at once with that reason, and says to try again.

**Cost.** None.

**Test.** `mount-hangs-if-a-rollback-overtakes-its-start`.
