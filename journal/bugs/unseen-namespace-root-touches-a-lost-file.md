# Root of a user namespace could touch a file that it had lost

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 0119eaac.

**How it showed.** Under a daemon in a container, `futimens` set the times of root's file to the present. The file had belonged to one of the ids
of the caller's namespace when it was opened.

**Cause.** The daemon took it that the kernel fetches the mode for that call, unless the caller is the owner that it has cached. But it also
skips that for a caller with `CAP_FOWNER` over that owner.

**Fix.** After a change of owner, the kernel's verdict stands only if the kernel has the present one. A caller who needed the mode has just given it that.
Such a root can still win a race against another thread's `stat`, since its request is then the same as that of a member of the file's group.

**Cost.** A member of a group that the daemon cannot see gets `ESTALE` if the owner changes during the call.

**Test.** `unseen-namespace-root-touches-a-lost-file`.

**Attacked.** The race against `stat` can be won (`unseen-namespace-root-races-to-touch-a-file`, [since fixed](unseen-root-is-taken-to-have-capabilities.md)).
