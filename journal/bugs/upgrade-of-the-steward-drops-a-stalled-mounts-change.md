# An upgrade of the steward dropped a stalled mount's change

**Found by** an independent hunt through e47d27c6.

**How it showed.** Other mounts showed the old name after a rename had returned, and its mount lapsed.

**Cause.** The daemon exited with the second copies in its memory.

**Fix.** A steward or a deputy [leaves them to its heir](../who-keeps-and-who-waits.md).

**Test.** The case of this name, and the simulator's `an_upgrade_keeps_the_copies_of_a_steward_and_of_a_deputy`.
