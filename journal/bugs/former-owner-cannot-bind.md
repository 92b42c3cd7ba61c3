# A group that the daemon cannot see lost its rights to changes that did not concern it

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 0119eaac.

**How it showed.** Under a daemon in a container, a member of a directory's group got `ESTALE` from `bind` and `fsetxattr` if the directory had once
been theirs. They also got it from `rename` while another mount kept changing what only others might do there.

**Cause.** [The daemon's own check](sticky-directory-race-across-mounts.md) doubted the kernel's verdict after any change of mode, and took any former
owner for one whom the kernel had let in as such. The kernel repeats a `rename` only once, and the other two calls never.

**Fix.** A verdict on a directory's names stands if no class of user has lost the right to change them. The kernel fetches the owner during a
`bind` or a `setxattr`, so a former owner is treated like anybody else once the kernel has the present one. That does not go for setting the
times, which the kernel allows to the owner that it has cached.

**Cost.** A former owner's `bind` or `setxattr` that began before the `chown` may take effect just after it, if the daemon cannot see their rights.
That was already so for a `chmod`.

**Test.** `former-owner-cannot-bind` and `harmless-chmod-gives-estale`.

**Attacked.** Somebody who did not write the fix compared eight calls with a local disk, for members and others, in plain and sticky directories.
Nobody got in who should not, though some refusals have another error number. A member's first `futimens` with no times gets `EACCES`, where it
succeeded before the daemon checked rights itself (`former-owner-cannot-touch`, [since fixed](unseen-root-is-taken-to-have-capabilities.md)).
