# A batch beside a run was taken for part of it

**Found by** an independent hunt through e47d27c6.

**How it showed.** An earlier child of `tarn run` began a batch, whose `fsync` then succeeded with the store down.

**Cause.** A batch shared the gate of any run from whose maker it descended.

**Fix.** It shares a gate only if its own maker is a member, and a run's members are its keeper's descendants ([the design](../membership.md#only-what-was-born-below-a-root)).

**Test.** `batch-beside-a-run-is-taken-for-part-of-it`.
