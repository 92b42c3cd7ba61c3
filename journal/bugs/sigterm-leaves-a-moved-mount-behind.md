# SIGTERM leaves a moved mount behind

**Found by** a tester of the operator's tools, at 9335c3d8.

**How it showed.** A directory above a mount point was renamed, and the daemon was sent SIGTERM. It saved everything and exited, and its mount stayed, dead, until `tarn umount`.

**Cause.** As it ends, the daemon detaches its mount only if that is still the uppermost at the path on which it was started.

**Fix.** The daemon notes its mount's id, and looks that up in the mount table before it takes the lock to leave.

**Cost.** Two more reads of the mount table in a daemon's life.

**Test.** `sigterm-leaves-a-moved-mount-behind`.

**Attacked.** The case fails on 9335c3d8 and holds at 9616c64b. After a rename or `mount --move`, SIGTERM saved staged writes and mapped stores, withdrew mapped pages and tore no large write, whether or not the daemon could see its callers. It removed no other filesystem.
A mount that is covered, or that is left only as a bind mount, stays behind as before. Only daemons of root were tried.
