# A fork that reached no steward had a later fsync without an earlier one

**Found by** an independent hunt through e47d27c6.

**How it showed.** With no fault, a fork or an export from a machine with no route to the mounts had `done` without its data.

**Cause.** The lanes were cut at a Lamport stamp, which orders only what mounts have told each other.

**Fix.** They are taken only if [they have stood still](../one-moment.md#a-reader).

**Test.** The case of this name.
