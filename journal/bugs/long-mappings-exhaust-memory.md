# A caller's list of mappings was read into memory whole

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in fb9a38bd.

**How it showed.** A user without privileges mapped a file with a long path 40,000 times, and wrote 255 bytes through io_uring. That made the root daemon take over 170 MiB, and only
the length of the path bounded it.

**Cause.** The search for a program's rings read all of its `maps` at once, and the `fdinfo` of any descriptor that a ring named.

**Fix.** `maps` is read a line at a time, and only the start of each is kept. Only the start of an `fdinfo` is read, and only that of a file with a path.
A file that is named like a ring is no longer taken for one.

**Cost.** None.

**Test.** `long-mappings-exhaust-memory`.

**Attacked.** Somebody who did not write the fix mapped the ring itself 60,000 times, and wrote, locked and removed files from a namespace with 1,000
mounts on very long paths. The daemon stayed small. It still reads a caller's `mountinfo` whole if it cannot reach an inode from the root, but none of
those calls led there.
