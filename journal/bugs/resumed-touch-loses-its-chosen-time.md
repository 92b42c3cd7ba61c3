# A redo replaces a time that a program had chosen for a directory

**Found by** a tester of stalls, attacking [an earlier fix](resumed-touch-hides-the-roots-changes.md).

**How it showed.** One mount made a name in a directory. Another then set that directory's time, as `tar` and `rsync -t` do, and was cut off for 2 s. Afterwards the directory had the present time, though none of its names had changed since. Below the root it also takes a write further down.

**Cause.** `Redo::suspend` notes the tallies that the view has, which lack a change that its maker has yet to store. That arrives during the stall, and `bring_up_to_date` takes it for a later one. This came with [the first fix](resumed-touch-hides-a-directorys-changes.md), and the second brought it to the root.

**Fix.** Setting a directory's modification time takes a shared lease on its names, as `stat` does. That brings every earlier change of them, so the tallies that are noted at a suspension lack none. The lease is no premise.
Comparing the tallies' times with the lost change's would have relied on the mounts' clocks.

**Cost.** Such a call recalls other mounts' leases on names in that directory. If the earlier change is lost too, or made again, the directory is still dated afresh.

**Test.** `resumed-touch-loses-its-chosen-time`. Without the earlier name, or with that name synced, the time stays.

**Attacked.** With an earlier rename or removal, a maker that stalls too, and a later name, which must move the time. Four mounts also ran `tar`, `rsync` and `cp -a`, once beside races of `utime` and `mkdir` in one directory, and once through pauses of one or two mounts. All hold: every time was kept, nothing lapsed, and no racing call took over 0.2 s.
