# `RWF_APPEND` overwrote another mount's append

**Found by** the first hunt, at ae38934.

**How it showed.** A write with `RWF_APPEND` replaced a record that another mount had appended and closed, and its own close succeeded. That happened through
io_uring, under a daemon in a container, straight after a plain write, and in the later pieces of a large call.

**Cause.** The kernel sends such a call as a plain write at its own size. The daemon took it for one whenever it could not see the call, or did not look.

**Fix.** It looks at every piece's call. A call through io_uring or AIO is sought in the program's queue, and believed if every entry that could be
that call agrees. A write that is still not understood, at a size that the kernel may have had when the call began, is staged in doubt: it fails rather
than replace a stored byte. A size counts until the kernel has taken a later one and the file's lock has changed hands. For a file with a writer that
it cannot see, the daemon passes that lock on itself, so that a program which has seen the file grow can overwrite its old end.

**Cost.** 10 µs for a small write, and a read of the ring for a queued write at the end of a file. An unseen write can fail if it
starts just where its kernel believes the file to end, and another mount stores bytes there. If they are there already, the error is `EINTR`, and the kernel
is first given the true size, so that a second try succeeds.

**Test.** `rwf-append-overwrites`, `queued-appends-keep-both-sides`, `unseen-append-outlives-its-size` and `unseen-callers-meet-no-needless-errors`.

**Attacked.** Node, shells, SQLite on two mounts and 32-bit calls worked under three kinds of daemon. Rings of up to 32,768 forged entries caused no crash and no error, and only short counts for their own
synchronous writes. [Long lists of mappings](long-mappings-exhaust-memory.md) cost memory, and a root daemon that may not trace gave [needless errors](unseen-truncation-is-refused.md). Both are mended.
