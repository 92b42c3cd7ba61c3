# Sending a run's second copies in groups

**Problem.** A second mount added 15 to 55% to the time of a run's writes. Each change in a burst was one packet to the keeper, and most of its cost was in TCP and in waking the other side.

| Option | Verdict |
| --- | --- |
| Keep the copies in the daemon for a few milliseconds | It would also save the system calls. But a daemon that is stopped or killed would lose them, where today only a cut can. Not built. |
| **Write each to the socket at once, and have the kernel keep it** (`TCP_CORK`) | Chosen. The kernel sends what it has kept after 200 ms, or when the socket closes, whatever has become of the daemon. |

A group ends with any other message on the link, and at the latest after 5 ms, with the request for a receipt that a burst made about that often anyway.
A copy counts as unanswered from when it is written, and a burst runs at most 20 ms ahead of its answers, so a cut loses no more work than before. That work can now be from up to 5 ms before the cut, or 200 ms if the daemon gets no processor.
Only a run's copies are grouped, since nobody outside it has heard of them.

**Gain**, rough, from four runs each on three shared cores: `tar x` of 4,000 small files in a run, on the second of two mounts, cost the two daemons 4.0 to 5.5 s of processor time, against 5.6 to 6.7. The builds took turns.

**Tests.** `grouped_messages_leave_with_the_next_that_is_not_or_else_by_themselves` on real sockets, and `only_a_runs_copies_are_grouped_and_a_group_ends_well_within_what_a_cut_may_lose` in the simulator, whose sockets keep nothing.
