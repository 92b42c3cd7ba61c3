# One damaged reply has destroy succeed and delete nothing

**Found by** an independent test of the operator's tools.

**How it showed.** If one reply with the head is damaged on its way, `tarn destroy` prints "Destroyed URL: 0 objects, 0 B." and exits with 0, and all the volume's bytes stay in the bucket.

**Cause.** A head that did not decode passed for one that a rival had replaced.

**Fix.** Every command reads a head that seems damaged twice more. One that is damaged in all three replies still passes for a rival's.

**Test.** `one-damaged-reply-has-destroy-succeed-and-delete-nothing`.
