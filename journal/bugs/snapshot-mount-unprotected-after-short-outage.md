# A short outage cost a mounted snapshot its protection

**Found by** the first hunt, at ae38934.

**How it showed.** A mount of a snapshot was cut off for 33 s. The snapshot was deleted 10 s later, and reads failed with `EIO`.

**Cause.** The mount paused for 20 s after a renewal of its pin that had failed, too, so the pin grew old enough to pass for a
dead mount's.

**Fix.** It tries again at once, or after a second if the store refused.

**Cost.** None.

**Test.** `snapshot-mount-unprotected-after-short-outage`.

**Attacked.** It held for an outage of 38 s that began just before a renewal, with the deletion 4 s after it. Against eight kinds of instant failure,
the renewals made at most about three requests a second.
