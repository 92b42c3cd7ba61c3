# `fsetxattr` stalled for 9 s beside other threads' changes

**Found by** a developer who was working on related bugs, and first recorded in 8933b8aa.

**How it showed.** It then failed with `ESTALE`, while other threads of the mount wrote and truncated the file and set its mode.

**Cause.** The kernel asks for the attributes while that call has the file's lock. The reply waited for proof that the last SETATTR's reply had been taken. Its caller
was by then in a deep sleep, queueing for the lock, which counted as no proof. And the daemon's own call needed the lock too.

**Fix.** If `/proc` shows the waiting caller in a call that checks under the lock, any sleep of the earlier holder is proof. Neither would do alone: the call may be on a
stacked filesystem, and the earlier holder may be asleep on a page that it has yet to drop. One that computes without ever sleeping still gives no proof
(`fsetxattr-stalls-behind-a-spinner`, [mended since](unproved-reply-stalls-the-locks-next-holder.md)).

**Cost.** One read of `/proc` for a refresh that takes over 1 ms.

**Test.** `fsetxattr-stalls-beside-truncations`, and `fsetxattr-stalls-behind-a-sleeper`, which needs no race.

**Attacked.** Threads on two mounts mixed `fsetxattr`, `fremovexattr`, `futimens`, `fchown`, `fchmod`, writes and truncations, with no stall or error. Beside `fchmod` and `fsetxattr`,
`fstat` never showed an old size after another mount's append.
