# A write was taken back because its buffer could not be looked at

**Found by** a developer who was working on related bugs, and first recorded in 811d7592.

**How it showed.** Eighteen programs wrote from mappings of a mount that stalled and died. Each call returned 2 MiB, and two of the files were
empty after the programs' `exec`. While such looks were stuck, the user's other large writes took 2 s for each MiB.

**Cause.** A call whose thread was gone counted as killed unless [a look had found a bad address](short-write-is-taken-back.md) in its way. So a look
that could not be made lost the write, and every piece had to wait for one.

**Fix.** The burden of proof is turned round. A call is taken back only if its killed thread still shows it, or if its next bytes were seen to be
good as its last piece was answered. A look first asks `pagemap` whether those bytes are in memory. If they are not, it needs a place in a
separate share of threads, and does not wait for one.

**Why no more is possible.** `fuse_direct_io` returns the same count whether its next page is bad or its thread has been killed, and sends nothing in
either case. So an address that goes bad in the microseconds after the look is still taken for a kill, if the thread and its program both end before anything
else has closed, synced or written to the file. To keep every call whose thread is gone would tear the killed calls of most programs with threads.
Nor do the process's counts of written bytes or `IN_MODIFY` tell them apart, since to the kernel both calls have succeeded. To keep looking at the thread would only move the race to its exit.

**Cost.** One more file in `/proc` is read for each piece but a call's last. A program with threads that is killed while its buffer cannot be paged
in now leaves part of its call, unless [the page comes soon after](killed-write-outlives-its-thread.md).

**Test.** `many-failed-buffers-take-a-write-back` and `stuck-buffers-slow-other-writes`. More [proved possible after all](spoilt-buffer-takes-a-write-back.md).

**Attacked.** With 30 programs, with buffers that stalled after 1 or 3 MiB or in the middle of a piece or were not aligned, and with programs that then exited or killed themselves, every file had what its call had returned.
