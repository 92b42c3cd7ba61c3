# After a long outage of the fast log, the only writer never served again

**Found by** the simulator, with `show 112004104 --fast-log` at 9bae2432. It came with 280d4717, which lets no segment leave once its mount's write lease has run out.

**How it showed.** A volume had one writer and a mount with read-only keys, which was waiting for a change that was not yet durable. The fast log was down for 37 s.
Five minutes after it was back, every call on both mounts still failed. The writer had not lapsed, and its unsaved changes went with its unmount. Nothing that had been confirmed was lost.

**Cause.** A steward whose lane is stuck stands aside, and does not renew the head, if only read-only mounts are left. So after 30 s its own write lease ran out.
Its segments then waited for a renewal, and the renewal waited for them.

**Fix.** A stuck lane is no reason to stand aside once the write lease has run out (`holds_others_up` in `steward/authority.rs`). The steward renews the head once, and stands aside again if the lane is still stuck.

We did not remove the rule, though it may have no use left: a read-only mount now waits for a writer that has anything to store, whether or not that renews the head. Nor did we measure that.

**Cost.** One swap of the head for each 30 s of such an outage.

**Test.** The case of this name, and the simulator's `the_only_writer_outlasts_an_outage_of_the_fast_log_beside_a_read_only_mount`, all of whose four outages hung without the fix.
With no fast log, neither a silent store nor one that only held up the segments showed it.
