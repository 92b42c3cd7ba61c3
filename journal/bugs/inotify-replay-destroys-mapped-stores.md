# A watcher on the directory destroyed a program's mapped stores

**Found by** the first hunt, at ae38934.

**How it showed.** With an inotify watch on the directory, another mount's `touch` of a mapped file sent the mapping back to its old bytes.
The program's close could still succeed.

**Cause.** The replaying thread's lookup showed the kernel a new time, so the kernel wrote the dirty pages back before it dropped them.
Linux 7.3 puts the current thread's id in such a WRITE, where older kernels put 0. The daemon took it for part of the replay, and refused
it.

**Fix.** A request that the kernel sends on its own behalf is served as usual, whichever thread it names (`Request::is_part_of_call`). That
covers write-backs, and also releases and forgets: the end of a write-back can release another program's handle.

**Cost.** None.

**Test.** `inotify-replay-destroys-mapped-stores`.

**Attacked.** With watches on the file and its directory, also under a daemon in another pid namespace, another mount changed the mode and an
attribute, renamed, linked, appended and truncated. No store was lost.
