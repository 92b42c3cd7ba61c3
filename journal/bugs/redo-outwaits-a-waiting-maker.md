# A mount lapsed because the one that it was waiting for was itself waiting

**Found by** a developer who was working on related bugs, and first recorded in ff1cdb78.

**How it showed.** In the simulator. Two mounts stalled together, and the second had renamed a file that the first had not stored. Both came back, and the first
[waited for a dead mount's lock](redo-misjudges-old-and-dormant-locks.md). The second lapsed after 5 s, though nothing conflicted.

**Cause.** A redo gives a maker that is back 5 s, and then assumes that the two are waiting for each other. That was written when a maker had nobody else to wait for.

**Fix.** Those 5 s count only while no mount is suspended.

**Cost.** Two mounts that do wait for each other find that out up to 30 s later, if a third is away.

**Test.** `a_change_outwaits_a_maker_that_is_waiting_for_a_third_mount`.

**Attacked.** The two came back in either order, up to 12 s apart, and half the time one then lost its link. In 187 of 200 runs both stored their changes. In the rest the second lapsed, and its `fsync` failed.
That had [another cause](crash-at-a-checkpoint-voids-the-witnesses.md), since mended.
