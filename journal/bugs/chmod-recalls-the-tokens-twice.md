# A `chmod` of a contested file queued twice for its tokens

**Found by** the simulator's test `waiters_for_one_key_are_served_in_turn`, at ae0db8f8. It came with [the recall before a grant of access](../no-success-on-a-loss.md#other-mounts-writes).

**How it showed.** Twelve starved mounts appended to one file and changed its mode. With no fault, one `chmod` took 16.0 s, where a round of the queue took 3.6 s.

**Cause.** A `chmod` that grants access asks for the file's attributes, then for its tokens, and then for the attributes again, which it has lost meanwhile.
The recall was noted only by the attempt that followed its grant, and only if that reached `recall_tokens`. But that attempt went by a mode on which it had no lease.
If the call granted nothing by that mode, the recall was forgotten. Once the true mode came, the call queued behind every appender again. Nothing bounded the repeats.

The first guess was a miss in the index, since one was logged during each wait. A trace of the attempts showed that they lacked only leases.

**Fix.** The loop that runs an operation notes each grant of a file's tokens before the next attempt, whatever that attempt does (`Gains` in `mount/run.rs`). That covers renames and links too.

| Of the test's seeds 0 to 29 | Failed | Longest wait |
| --- | --- | --- |
| Before | 3 | 16.0 s |
| After | 0 | 12.8 s |

Seeds 30 to 59 pass too, with a longest wait of 14.1 s. The judge allows 15 s, so the margin is thin. Such a call still waits in two queues.

**Cost.** None.

**Test.** `waiters_for_one_key_are_served_in_turn`, unchanged.
