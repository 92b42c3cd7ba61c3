# A rename that waited for a lease left a moved directory's lock behind

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in b4bc6e5d.

**How it showed.** Another mount moved a directory, and a program here entered it while an unrelated rename between two other directories was waiting for a lease. The directory's `flock` then had two holders.

**Cause.** [The move](dot-dot-is-old-parent.md) needs the kernel's one rename lock, and waits for it only if an open request accounts for it. Only a RENAME did. But a rename looks its names up under that lock too,
so the move gave up after a few tries, and the lookup made do with a stand-in.

**Fix.** A LOOKUP that has to wait accounts for that lock, if its caller is in a rename (`fuse/src/namespace/moves.rs`).

**Cost.** One look at `/proc` for each LOOKUP that takes over a millisecond.

**What is left.** A daemon that cannot see its callers gives up as before. So does any, if what waits is the rename's check of permissions. That [no longer costs the lock](busy-parent-leaves-a-lock-behind.md).

**Test.** `waiting-rename-leaves-a-lock-behind`.

**Attacked.** Three programs swapped links between two directories without a pause, on a store of 300 ms, during 30 moves. The lock stayed, except [under a daemon in a container](slow-rename-leaves-a-lock-behind.md).
