# A diff beside a cleanup reported a missing object

**Found by** a tester of the operator's tools.

**How it showed.** With history off, tarn diff against the present fails with 'object index/... is missing' if a compaction overtakes it, though the volume is sound.

**Cause.** It pins nothing, and did not start again as export and fsck do.

**Fix.** It starts again for each object that it newly finds missing.

**Cost.** None.

**Test.** `diff-beside-a-cleanup-reports-a-missing-object`.
