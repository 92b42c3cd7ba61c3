# On a slow store, unmounting the steward was taken for a crash

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in 6e8265ca.

**How it showed.** With requests of 3.5 to 4 s, `tarn umount` of the steward returned in 2 s, and logged that no other mount could reach the store. The others' calls then waited for 37 s, of the 40 s that they have.
With a fast log, the last mount to leave could be one that was still recovering, and its `tarn umount` failed.

**Cause.** A nominee asks the store whether it may write before it accepts. The steward gave it one usual read lease for that, even where it had [lengthened its read leases](slow-store-serves-nothing.md) since one request takes longer.

**Fix.** That wait grows with the read leases, as a silent mount's grace does (`steward/retirement.rs`). The longest wait in the same run is now 20 s.

**Cost.** None on a usual store. On a slow one, a steward whose nominees truly cannot write waits up to 8.4 s longer for them, and one that must give way asks again that much later.

**Test.** `slow-store-makes-a-crash-of-an-unmount`, and the simulator's `a_steward_that_is_leaving_gives_up_on_its_nominees`.

**Attacked.** With requests of 3 s and a nominee whose writes were refused, the unmount took 9 s. But a steward that had also lost the fast log asked its nominees again every 3.2 s, which restarted the longer wait.
In the simulator its unmount took 20 to 60 s, against 8 s at most before. The interval now grows as the wait does (`steward/handover.rs`), and the same runs take 2 to 20 s.
With requests of 1.8 s, the steward was unmounted while its only peer was paused, and while that was cut off from the store. It left in 17 s and 5 s, and the peer then carried on.
