# A detach leaves its copies under the next volume

**Found by** a tester of the fixes.

**How it showed.** A fork was destroyed beside its detach, and a new volume was made at its URL. The old files' bytes stayed there through a cleanup and a purge.

**Cause.** [The sweep after a failed detach](destroyed-target-keeps-what-its-copy-sent.md) needed the head to be a destroyed one still, and a cleanup passes over another fork's `adopted` directory.

**Fix.** If the head is another volume's, the detach deletes that directory, which no two forks share.

**What is left.** If it is also killed, the copies stay until that later volume is destroyed.

**Test.** `detach-leaves-its-copies-under-the-next-volume`.
