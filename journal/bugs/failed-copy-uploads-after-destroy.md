# A failed copy's upload landed after its target was destroyed

**Found by** a developer, when `a_damaged_source_gives_no_volume` failed once on a busy machine.

**How it showed.** After a copy of a damaged volume had failed, and its target had been destroyed, one object was left beside the head.

**Cause.** By reading: the copy broke its uploads off when it met the damage. The store can still be writing one that it has received whole.

**Fix.** The copy waits for them before it fails. A copy that is killed cannot, and then a second `tarn destroy` removes the object.

**Cost.** None.

**Test.** That test, which showed it once. It was not made to fail again.
