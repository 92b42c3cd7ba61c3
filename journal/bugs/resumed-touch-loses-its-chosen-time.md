# A redo replaces a time that a program had chosen for a directory

**Found by** a tester of stalls, attacking [an earlier fix](resumed-touch-hides-the-roots-changes.md).

**How it showed.** One mount made a name in a directory. Another then set that directory's time, as `tar` and `rsync -t` do, and was cut off for 2 s. Afterwards the directory had the present time, though none of its names had changed since. Below the root it also takes a write further down.

**Cause.** `Redo::suspend` notes the tallies that the view has, which lack a change that its maker has yet to store. That arrives during the stall, and `bring_up_to_date` takes it for a later one. This came with [the first fix](resumed-touch-hides-a-directorys-changes.md), and the second brought it to the root.

**Test.** `resumed-touch-loses-its-chosen-time`. Without the earlier name, or with that name synced, the time stays.
