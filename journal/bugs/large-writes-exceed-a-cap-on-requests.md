# Large writes exceed a cap on requests

**Found by** the developer who [built the cap](../request-cap.md).

**How it shows.** Under a cap of 5, 32 threads that write large files make 30.1 requests a second.

**Cause.** A `write` waits for at most 0.5 s, so each thread adds to the rate whatever the debt.

**A failed attempt.** Calls were made to wait for all of the debt's excess, as saves do, and with no bound (`Debt::pause`).

| Threads | Requests a second | Other calls on that mount |
| --- | --- | --- |
| 32 | 5.1 | A `chmod` took 7.1 s, where it had taken 1.5. |
| 320 | 4.4 | A listing had not returned after three minutes. |

So the cap holds, but the mount hangs for everybody, in waits that no signal ends. That is worse, and it was undone.

**Still open.** A fix would have only writes wait without bound, in a queue for each user, and let a killed caller go. A waiting write has its file's lock in the kernel, so calls on that file would still wait for it.

**Test.** `large-writes-exceed-a-cap-on-requests`, which is expected to fail.
