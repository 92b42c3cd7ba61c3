# Four seeds in 99,000

At 10d268fe the model's 32 small scenarios passed. The large ones were not run.

The simulator was given seeds 1770000000 to 1770099999, in slices of 1,000. Every sixth slice, starting with the second, had a fast log.
The slice from 1770081000 ended by `SIGKILL` on a busy machine, having reported no failure. We do not know why, and do not count it.
Of the other 99,000 seeds, four failed, all without a fast log. No judge found a wrong answer or a loss of confirmed data.
A seed means something else on another build.

| Seed | What happened |
| --- | --- |
| 1770095090 | Both mounts were isolated for 43 s. The volume then worked again, but a call had not returned when the run ended at 600 s. |
| 1770053229 | A steward was isolated for 45 s while it waited for a file's lock, and lapsed. Six seconds later its read of that file gave `EIO`. A new mount read the file. |
| 1770028299, 1770082533 | Connections were half open for under a second as three mounts started. A newcomer took over, and the first steward lapsed, though one short fault should cost only time. That is [traced, and open](healthy-mount-is-blamed.md). |

## The hang and the failed read

Both were [a lock that was held though its call had failed](failed-lock-is-held.md), which is fixed. Replayed at 10d268fe, each has a lock that is made, waits 40 s for its second copy, and gives `EIO`. Its program therefore never unlocks.

- In 1770095090 that lock was made at 4.3 s and stored after the cut. Another owner asked for it at 49.0 s, and waited for ever.
- In 1770053229 the mount then lapsed. It took the lock for one that a program had lost, and so refused to read that file.

**Tests.** The simulator's `a_lock_whose_call_has_failed_keeps_nobody_waiting` and `a_lock_whose_call_has_failed_fails_no_read_after_a_lapse`. At f13bc70f the first hangs and the second gets `EIO`.

The three stalls of [the earlier seeds](five-seeds-in-32000.md) have not been mended.
