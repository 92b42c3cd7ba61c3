# A restart cuts a slow `read` short

**Found by** a reviewer of the promises, by reading.

**How it showed.** Another mount cut a file of 96 MiB to 3 bytes during a `read`, whose daemon was then killed. The call returned 2 MiB of the old bytes in one run, and 17 in another.

**Cause.** The call's layout dies with the daemon. Its heir starts over with the latest commit, and ends the call if that no longer reaches its place. This was read, and not traced.

**Fix.** While the estate is kept, a call's layout is recorded before its first piece is answered, as it is [at an upgrade](upgrade-cuts-a-slow-read-short.md). It is taken out once no piece has come for longer than a call's deadline.

**Cost.** Two more copies of each such layout, for up to 86 s. They stand for at most 16 MiB, or an eighth of the estate.

**What is left.** A call whose layout does not fit in that, or has bytes that only the killed daemon had, starts over as before.

**Test.** `restart-cuts-a-slow-read-short`.
