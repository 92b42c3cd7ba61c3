# A busy daemon aborted after SIGTERM

**Found by** the first hunt, at ae38934.

**How it showed.** The daemon saved everything, and then panicked and died of SIGABRT.

**Cause.** It shut its runtime down while the threads that read the kernel's requests still polled them, and a timer panics if it
is polled then.

**Fix.** The daemon ends without shutting its runtime down.

**Cost.** None.

**Test.** `sigterm-aborts-a-busy-daemon`.

**Attacked.** Eighteen daemons got SIGTERM or SIGINT, up to three times, amid appends, locks, listings and removals. All exited with 0.
