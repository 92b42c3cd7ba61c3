# `O_CREAT` gave `ESTALE` to the members of a group

**Found by** the first hunt, at ae38934.

**How it showed.** Users of one group, on three mounts, kept making and removing one lock file. Some of their opens failed with `ESTALE`.

**Cause.** If another mount makes the name after the kernel has looked, the kernel checks nothing on the file that the daemon then opens. The
daemon opened it only if the caller would be let in whatever their groups. Otherwise it answered `ESTALE`, after which the kernel starts again only once.

**Fix.** The daemon applies the whole rule, with the caller's groups and capabilities, and gives `EACCES` if that refuses. It also applies
`fs.protected_regular`, which this path had skipped. `ESTALE` is left for a caller who may have a right that the daemon cannot see.

**Cost.** None.

**Test.** `shared-create-gives-estale`.

**Attacked.** Four members of a group made and removed one lock file on two mounts, one with its daemon in a container, in a sticky directory and in a plain one.
No open gave `ESTALE`.
