# An unseen write fails after a read of 100 bytes and the removal of a lock directory (open)

**Found by** a tester of how locks hand files over. The author of [the first fix](unseen-write-after-a-lock-directory-fails.md) had named it as a cost.

**How it showed.** Under a daemon in another pid namespace, a C program asked its empty file for a header of 100 bytes, and then wrote ten records, each under `NAME.lock`. Every other `fflush` failed with `EINTR`, and its record was lost.
0c457dc2 keeps them all.

**Cause.** That read alone makes the file a SQLite database, whatever its bytes are. So the removal commits it, and refuses the next `write` as before.

**Test.** `unseen-write-after-a-header-and-a-lock-directory-fails`, which is expected to fail.

**Fixed** without knowing the program: the thread that removes the directory cannot be inside a `write`, so its last one has returned and nothing is cut. To look for SQLite's magic string would have left encrypted databases out.
