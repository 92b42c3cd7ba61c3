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

**Fix.** Only a write waits longer, by its share of a pack: a MiB waits a quarter as long as a save, so at most 5 s. A write through the kernel's pages does not, since other mounts may be waiting for those.
The 32 threads then made 5.3 requests a second.

**Cost.** A waiting write has its file's lock in the kernel, so a `chmod` of that very file took 8.3 s. One through another mount took 0.1 s. Enough threads still exceed the cap, as with saves.

At first every piece of a call waited so. A tester pointed out that one `write` of 32 MiB then held its file for 160 s, and a rename behind it held the directory. Now only a call's first piece does, so calls of many MiB still exceed the cap.

**Test.** `large-writes-exceed-a-cap-on-requests` and `capped-write-holds-up-its-directory`, which are long ones.
