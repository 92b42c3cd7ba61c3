# A redo lapsed over an old trace, and took the path of a stalled mount's lock

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 3ac9a453.

**How it showed.** In the simulator. A mount lapsed over a lock that another had held during an earlier stall, and nobody had touched since. And a lock file was removed again
while the mount that had locked it was briefly stalled too. That one came back with its lock, on a file that had no name.

**Cause.** A lost change of locks took every [trace](shared-lock-lapses-stalled-mount.md) that it had not seen for new. But an earlier lost change had cleared the old traces away, and they
were back. And a lock [tied a name](resumed-swap-takes-a-later-file.md) only while its mount was at work.

**Fix.** The traces that a file's first lost change found are old for all the later ones. A change that would take the path of a suspended mount's lock waits until that mount is
back, which is a conflict, or has been given up.

**Cost.** That wait lasts for up to 30 s, if the holder has died.

**Test.** `a_lock_from_an_earlier_absence_is_no_conflict`, `a_removal_waits_for_a_stalled_mount_that_has_locked_the_file`.

**Attacked.** With an unmount during the wait, which took 29 s and lost nothing, and with a third mount that had built on the waiting one's changes. That [lapsed](redo-outwaits-a-waiting-maker.md), since mended.
