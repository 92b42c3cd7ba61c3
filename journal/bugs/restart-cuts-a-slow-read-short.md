# A restart cuts a slow `read` short

**Found by** a reviewer of the promises, by reading. It is still open.

**How it showed.** Another mount cut a file of 96 MiB to 3 bytes during a `read`, whose daemon was then killed. The call returned 2 MiB of the old bytes in one run, and 17 in another.

**Cause.** The call's layout dies with the daemon. Its heir starts over with the latest commit, and ends the call if that no longer reaches its place. This was read, and not traced.

**Fix.** None was tried. The layout could go into the estate when the call begins, and not only [at an upgrade](upgrade-cuts-a-slow-read-short.md).

**Test.** `restart-cuts-a-slow-read-short`, which holds without the kill.
