# Five seeds in 32,000

At d99948a6 the simulator ran 17,000 plain seeds, and 5,000 each with a fast log, contested and sleepy. Five failed, none by a wrong read or a loss of confirmed data. A seed means something else on another build.

| Seed | What happened | State |
| --- | --- | --- |
| 941003374 | A first steward was paused during its swap, and sealed before it had joined. The judge of sharing missed that seal. | The judge is mended. |
| 941001181 | A read-only mount's call began during its documented wait for cut-off writers. The judge of progress excused only earlier calls. | The judge is mended. |
| 941008240 | All three writers were stuck for 36 s, and kept handing the office on. So the head seldom stood, and a new read-only mount waited 15.7 s before it polled. | **Open.** |
| Fast log 943000344 | The only writer was cut off from the log for 35 s, and began to leave as a read-only mount died. It kept renewing the head, and a new read-only mount gave up after 25 s. Probably it waited to seal the dead mount's lane, while turning read-only newcomers away. | **Open.** |
| Contested 944000396 | A token's holder was cut off from the store, and kept the token for 30 s and not 5. Probably its commit waited for a read, which `outlast_progress` does not count as a stall. | **Open.** |
