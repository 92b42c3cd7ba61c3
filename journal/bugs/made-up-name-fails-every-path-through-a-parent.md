# A made-up name failed every path through a parent

**Found by** a developer who was looking for the cause of [`ESTALE` amid constant moves](../hunt-through-the-fixes.md).

**How it showed.** With four programs on three mounts moving one directory about, valid renames gave `ENAMETOOLONG`. Beside a program that computes without pause, every path through that parent did, for as long as it ran. f13bc70f does the same.

**Cause.** A cached name whose caller has given no receipt follows its node through a move. If the node could not take its true name, that record was left at the made-up one. The parent's gate then asked the volume whether the name was true, and passed on its error.

**Fix.** The gate passes over a made-up name, which is on no program's path.

**Cost.** None.

**Test.** `made-up-name-fails-every-path-through-a-parent`.
