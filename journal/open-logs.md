# A log that stays open is committed a second after each append

**The problem.** Bytes were committed only at a close, an fsync or an unlock. A server keeps its log
open for as long as it runs, so `tail -f` on another mount showed nothing, and a crash lost the whole
log, however old. Those last lines are what somebody wants after a crash.

**What we do.** The first `O_APPEND` write through a handle puts that handle in a queue
(`fuse/src/adapter/logs.rs`). A second later its file is committed, and the commit travels to the store
like any change that nobody waits for. No write waits for the store, and all the logs of a mount share
one PUT a second. A mount with no open log has no timer.

**Where the call ends.** A commit must not split a `write()` call, and a timer proves nothing about
where the writer is. So it [takes the kernel's lock on the file](whole-writes.md#asking-the-kernel-instead),
as a close by another thread does. We tried the two simpler ways, and a test in `posix/logs.rs` fails for each:

| Option | Result |
| --- | --- |
| Commit without the lock | Another mount saw part of a `writev`. |
| Do exactly what a close does | A daemon with no way into its own mount cuts the call short, so a program that only wrote got a short count or `EINTR`. |
| **Take the lock, or else leave the log alone** | Neither happens. Such a daemon commits a log only at close or fsync. |

Committing when the *next* call begins would need no lock, but the last line before a silence is the
one that matters, and no call follows it.

**Measured** with a development build, two mounts and the 20-80 ms store, on a busy machine. Ten
appends were each seen on the other mount after 1.004 to 1.009 s. Of 8,402 appends in ten seconds, the
median took 70 µs and the slowest 6.4 ms.

**What it costs.** A commit holds everything that is staged for the file. So a program that opens with
both `O_TRUNC` and `O_APPEND`, and takes over a second, no longer replaces the old bytes in one step.
That is how a log is opened, and holding it back would hide the log for good. A busy log also gains an
extent every second.

**Not done.** Writes without `O_APPEND` still wait for their close. Nothing tells `make > log` apart
from a linker that is half-way through its output, which other mounts must not see.
