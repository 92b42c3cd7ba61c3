# `tarn destroy` deleted a volume whose mount had stalled for 3 s

**Found by** a tester of the operator's tools.

**How it showed.** One of two mounts was stopped, and the other was unmounted. `tarn destroy` succeeded 2.5 s after the stop, though `tarn status` listed the suspended mount.
That mount came back at once, and its next fsync waited for 46 s and gave `EIO`.

**Cause.** `unmounted` in `destroy.rs` looks at `live_members`, which leaves out a suspended mount. `move_log` looks at all members.

**Fix.** A member counts as mounted unless it has left in good order.

**Cost.** If one mount has died and the others have left, `tarn destroy` refuses until the head is a minute old, as it does when all have died.

**Test.** `destroy-takes-a-suspended-mounts-volume`.

**Attacked.** The case fails on 0c457dc2 and holds at 36ff6e0c. A volume whose second mount had been killed, and whose first was then unmounted, could still be destroyed at once.
