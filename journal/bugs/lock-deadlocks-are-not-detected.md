# Deadlocks of `fcntl` locks are not detected

**Found by** the first hunt, at ae38934.

**How it shows.** Two processes each hold one byte and wait in `F_SETLKW` for the other's. A local disk fails one with `EDEADLK`. Here both wait, even on one mount.

**Why it stays.** It is a listed difference in [semantics.md](../../docs/semantics.md#other-differences-from-a-local-filesystem), and POSIX leaves the detection optional. Linux has none for `flock` or for
open-file-description locks. A signal ends the wait, and other files are not held up.

Nor would the obvious detector be harmless. The kernel sends a process's lock and an open file's in the same form, and only a look at the caller tells them apart. A cycle among
the second kind need not be a deadlock, since another thread may unlock, so `EDEADLK` would fail programs that work on a local disk.
