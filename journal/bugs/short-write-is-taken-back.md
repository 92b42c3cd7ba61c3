# A write that had stopped at a bad address was taken back as killed

**Found by** a developer who was working on related bugs, and first recorded in 811d7592.

**How it showed.** A `write` of 4 MiB from a mapping of a 2 MiB file returned 2 MiB. Its program then called `exec`, or its thread ended before the
program did, and the file was empty.

**Cause.** It came with [the rollback of killed calls](killed-write-is-torn.md). A call whose thread is gone counted as killed unless its last piece was broken off.
But a bad address just where a piece would begin breaks none off, and the kernel then sends nothing more.

**Fix.** Before it answers a piece that should have a sequel, the daemon tries to read the next page's worth of the caller's buffers. If that fails,
however late, the call is kept whatever becomes of its thread. And in a program with one thread, an `exec` shows that the call has returned.

**What was left.** A call was still taken back if that look could not be made. It now [takes a look that has succeeded](many-failed-buffers-take-a-write-back.md).

**Cost.** One look for each piece but a call's last: 160 MiB in calls of 4 MiB took 0.11 to 0.19 s, against 0.11 s before any call was inspected. A piece waits up to 2 s longer if
the next page cannot be had. A daemon that is refused `process_vm_readv` takes no killed call back. A look at a buffer that is mapped from the
daemon's own mount is one more way for a thread to be stuck when the daemon is killed, which its sentinel then ends.

**Test.** `short-write-is-taken-back`, `lone-writer-loses-write-at-exec` and `failed-buffer-takes-its-write-back`.

**Attacked.** Large writes were made from cold mappings of another file, of another mount and of the same file, beside threads that mapped, dropped pages, synced and closed. None of 35
variants stalled. But once 16 looks were stuck, every piece of that user's other large writes waited 2 s (`stuck-buffers-slow-other-writes`, since mended).
