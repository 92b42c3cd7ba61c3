# A lock granted after its close took another thread's lock with it

**Found by** a developer who was working on related bugs, and first recorded in 6a080a0d.

**How it showed.** A program gave up on a thread that waited in `F_SETLKW`, closed its descriptor, and locked through another. It was told that it had the
lock, and yet another process could take it.

**Cause.** It came with [the freeing of late locks](lock-granted-after-close-is-never-freed.md). Both locks have the process as their owner, and the late one was undone over its whole range.
Where the daemon did not see the close, the late handle counted as the only one to have locked that range, so its release did the same.

**Fix.** The daemon notes what has been locked through each handle, and not only the last locker of each stretch. A late lock is undone only where no other
lock has been noted, and a thread that is granted one meanwhile takes it again. A local filesystem can drop the lock in this race, but no program can rely on that.

**Cost.** None.

**Test.** `late-lock-takes-a-live-one`.

**Attacked.** Two mounts raised a counter 1,081 times under `fcntl` and open-file locks, while other programs closed descriptors under their waiting threads. No update was lost, and no lock stayed behind.
