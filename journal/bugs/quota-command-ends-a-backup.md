# A quota command ended a backup

**Found by** a tester of the operator's tools.

**How it showed.** After tarn quota on a backup, even a no-op, every tarn copy to it is refused as changed, for good.

**Cause.** A change of the limits rewrites the root's attributes as they are, for their lease. That made a point, and a copy goes by the point's number.

**Fix.** A checkpoint of nothing but accounts and the root leaves the root out if it is unchanged.

**Cost.** None.

**Test.** `quota-command-ends-a-backup`.
