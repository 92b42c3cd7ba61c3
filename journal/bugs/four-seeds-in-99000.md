# Four seeds in 99,000

At 10d268fe the model's 32 small scenarios passed. The large ones were not run.

The simulator was given seeds 1770000000 to 1770099999, in slices of 1,000. Every sixth slice, starting with the second, had a fast log.
The slice from 1770081000 ended by `SIGKILL` on a busy machine, having reported no failure. We do not know why, and do not count it.
Of the other 99,000 seeds, four failed, all without a fast log. No judge found a wrong answer or a loss of confirmed data.
All four are **open**, and their causes are untraced. A seed means something else on another build.

| Seed | What happened |
| --- | --- |
| 1770095090 | Both mounts were isolated for 43 s. The volume then worked again, but a call had not returned when the run ended at 600 s. |
| 1770053229 | A steward was isolated for 45 s while it waited for a file's lock, and lapsed. Six seconds later its read of that file gave `EIO`. A new mount read the file. |
| 1770028299, 1770082533 | Connections were half open for under a second as three mounts started. A newcomer took over, and the first steward lapsed, though one short fault should cost only time. These resemble the known lapse of a lone mount that stalls as another arrives. |

The three stalls of [the earlier seeds](five-seeds-in-32000.md) have not been mended.
