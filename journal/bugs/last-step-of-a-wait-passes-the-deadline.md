# A wait's last step passed the deadline

**Found by** a search for unsteady tests at e47d27c6.

**How it showed.** `wait-for-a-stall-lengthens-the-deadline` failed in 2 of 20 crowded runs, as an fsync gave up after 41.3 and 41.7 s.

**Cause.** A wait looked at its call's deadline only after each whole second, which used up all the case's slack. The wait for an upload did the same with half a second.

**Fix.** The last step of each ends on the deadline (`coordination/src/mount/patience.rs`, `fs/src/spill.rs`).

**Test.** That case, with its bound as it was.
