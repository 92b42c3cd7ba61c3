# A firewall let a volume exceed its quota

**Found by** the developer who fixed [a related bug](stalled-rewrites-take-a-volume-over-its-quota.md).

**How it showed.** A mount stalled with 8 MiB staged, behind a firewall that reset its connections. Another was given that room, and a volume with a quota of 10 MiB then held 16.

**Cause.** The roster called a suspended mount crashed as soon as its port refused the steward.

**Fix.** That now takes its sentinel's word, another mount at its address, or the end of its process on the steward's machine (`Peer::has_crashed`).

**Cost.** If a daemon and its sentinel die together on another machine, its uncommitted writes and its removed, open files count for 30 s and not for 2.

**Test.** `rejected-mounts-room-is-given-out-twice`.
