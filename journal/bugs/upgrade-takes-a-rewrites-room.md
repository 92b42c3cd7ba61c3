# An upgrade took the room of a rewrite

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** On a volume that was over its quota, the second half of an equal rewrite gave `EDQUOT`, and the file stayed cut in half.

**Cause.** The drain commits the first half. The file then keeps its room only by its charge, which was not in the estate.

**Fix.** The estate has the charge for each handle that has shrunk its file. It is the one part of a quota's state that cannot be worked out again. A daemon of f13bc70f does not record it, so the upgrade from that build still loses it.

**Cost.** One entry in the estate for each such handle.

**Test.** `upgrade-takes-a-rewrites-room`.
