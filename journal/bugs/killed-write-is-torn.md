# A killed program's `write` was torn

**Found by** the first hunt, at ae38934.

**How it showed.** A program that was killed inside one large `write` left the file half new and half old, durably and on every mount.

**Cause.** Its exit closes the file. A FLUSH from the writing thread was taken for proof that its call was whole, when it shows only
that the call is over.

**Fix.** The daemon reads each call's length from its thread, and sets a savepoint in the staged writes before the first of several
pieces. If the call ends with bytes still to come and its thread was killed in it, the pieces are rolled back, before any commit can
take them. A call that stops at a bad address returns a short count, and is kept. If the thread is gone by then, it counts as killed if
its process is ending, and its last piece was not broken off.

**What is left.** A call whose thread cannot be read has no known length. One of 8 MiB that is killed after two pieces then sends the same
requests as one of 2 MiB that returns, and whose program is killed next. That one must be kept. An INTERRUPT comes only if the signal meets
a piece in the daemon, and comes for harmless signals too. Ending every call after one piece would be safe, but breaks programs that ignore short counts.

**Why no fix is possible.** `fuse_direct_io` (`fs/fuse/file.c`) keeps the rest of the call in a local count, and `fuse_send_write` sends only a piece's offset, size, open flags and lock owner. The loop ends alike when the
count is used up and when a piece fails, and a killed thread's piece is withdrawn unread. That leaves a gap in the requests' numbers, but so does the first piece of the program's next call, or any request of any killed process. To take a call back on such a sign would lose writes that had returned.

**Cost.** A look in `/proc` for every piece, which took a small write from 14 to 24 µs.

**Test.** `killed-write-is-torn` and `killed-write-takes-only-itself`. `killed-unseen-write-is-torn` shows what is left.

**Attacked.** Core dumps and limits on a file's size [lost bytes](core-file-is-taken-back.md), and an `exec` [still tore a call](write-ended-by-exec-is-torn.md). Those are mended.
So is the loss of [a short write](short-write-is-taken-back.md), but for a remainder.
