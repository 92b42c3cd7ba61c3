# A lock that was granted after its close was never freed

**Found by** the first hunt, at ae38934.

**How it showed.** One thread waited in `F_SETLKW` while another closed the descriptor. The lock was granted later, the kernel returned
`EBADF`, and the file stayed locked on every mount after the process had ended.

**Cause.** The handle noted the lock's owner before the wait, and the close struck it out. No further FLUSH came, and the release found no owner.

**Fix.** The owner is noted after the wait, so the release of the handle ends the lock. Since another process may keep that open file,
the daemon also looks at the caller after the grant, and undoes the lock if its descriptor has been closed.

**What is left.** Of a caller that cannot be inspected, the daemon gets only a FLUSH during the wait. The close of a duplicate sends the same, and the lock must
then be kept. So that lock lasts until the other process closes the file too.

**Why no fix is possible** for that rest. When `fcntl_setlk` finds the descriptor gone, it calls `locks_remove_posix`, which returns at once if the kernel's own list of the inode's locks is empty,
as it is where a daemon keeps them. Older kernels' `fuse_setlk` drops an unlock for a close anyway. A process that ends with no descriptor of the file sends nothing, and a caller outside
the daemon's pid namespace has pid 0, so its end cannot be watched. Nor can the kernel be made to look at the descriptor again: `fuse_setlk` turns `EINTR` into a restart, but with no signal pending the program
would get that internal error. What remains is to fail or unlock after every such FLUSH. The first fails a correct program, and the second gives its lock to two holders.

**Cost.** Three looks in `/proc` for each `fcntl` lock.

**Test.** `lock-granted-after-close-is-never-freed` and `late-lock-lasts-while-its-file-is-shared`. `unseen-late-lock-lasts` shows what is left, but often holds by chance, probably
because the next process to close the file gets the id of the lock's dead owner. `unseen-late-lock-lasts-while-its-program-runs` does not.

**Attacked.** With an inherited descriptor the lock stayed, which is mended as above.
That [dropped a second thread's lock](late-lock-takes-a-live-one.md), which is mended too. Locks on unlinked and replaced files, through very long paths, a detached mount and a thread's own table of descriptors were kept.
The argument that no fix is possible was checked against the source of `fcntl_setlk`, `locks_remove_posix` and `fuse_setlk`, and holds. Kernels from before July 2024 sent an unlock in that race.

**Since then.** A wait that cannot be inspected now fails with `EBADF` after any close by its process, and its lock is given back. We had held that this fails a correct program, one that closes a duplicate. But that close would
end the lock if it came a moment later, so no program can rely on it. A FLUSH that overtakes its SETLKW is still missed.

That went too far: on ext4 the wait succeeds if another thread merely opens and closes the file. The FLUSH names its handle, so only the close of the waiter's own open file
counts now (`untraced-lock-wait-outlasts-another-close`). The close of a duplicate still gives `EBADF`, which ext4 does not.
`untraced-lock-wait-fails-at-a-duplicates-close` shows that.
