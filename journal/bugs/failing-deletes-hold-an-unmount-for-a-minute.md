# Failing deletions held an unmount for a minute

**Found by** a tester of the operator's tools.

**How it showed.** While only bulk deletes are throttled, the last tarn umount takes 60 s, longer than in a full outage.

**Cause.** After closing the volume, the steward waited 30 s for the deletion that was under way, and 30 s for the last one.

**Fix.** Once the volume is closed it starts one deletion of all the garbage, whose requests get 4 s. The head lists the rest for the next steward.

**Cost.** Garbage that a failing store has kept stays until the next mount.

**Test.** `failing-deletes-hold-an-unmount-for-a-minute`.
