# A user made the daemon start threads until it aborted

**Found by** the first hunt, at ae38934.

**How it showed.** A program without privileges dropped thousands of handles of one file while a long `write` held that file's
lock. The daemon started a thread for each, and with 17,500 of them it ran out of memory mappings and aborted.

**Cause.** A release is acknowledged at once, so nothing bounds how many are under way. Each wanted a moment between two `write`
calls, and started a thread of its own to wait for the kernel's lock on the file. No other use of such threads had a limit either.

**Fix.** One request at a time tries for a file's lock, and the others first look whether they still need it. `device::apart` runs
at most 512 threads for each kind of errand. The kinds have separate limits, so writers that keep their locks cannot use up the
threads that drop pages or refresh attributes.

**Cost.** Beyond a limit, a call waits for a thread.

**Test.** `tenant-crashes-daemon-with-threads`.

**Attacked.** With 600 stalled writes the daemon stayed at 516 threads and 71 MB, but other users' calls then waited for ever.
That is [fixed](stalled-writers-hold-up-other-users.md), except against a user with many ids.
