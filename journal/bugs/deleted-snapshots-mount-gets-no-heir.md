# The mount of a deleted snapshot got no heir

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** Programs hung for 25 s, and then the mount ended.

**Cause.** Each heir looked the name up again, and tried to take a new pin.

**Fix.** The first daemon leaves its heirs the snapshot's own URL, its head and the id of its pin. The trial is given the same, and reaches the volume by the heir's own function. An heir goes on renewing that pin.

**Cost.** None.

**Test.** `deleted-snapshots-mount-gets-no-heir`.
