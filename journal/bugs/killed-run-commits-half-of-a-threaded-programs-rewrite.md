# A killed run committed half of a threaded program's rewrite

**Found by** an independent tester of the fix for killed runs.

**How it showed.** The saved file was replaced by the half.

**Cause.** The daemon had forgotten the run by the time that the member's last thread closed its descriptors.

**Fix.** The daemon remembers a run's handles until each is released.

**Test.** `killed-run-commits-half-of-a-threaded-programs-rewrite`.
