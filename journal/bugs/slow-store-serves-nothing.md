# A store that took 1.7 s over every request served no call

**How it showed.** Even `stat` on a lone mount failed with `EIO` after 40 s.

**Cause.** A read lease ends 1.6 s after its swap was sent, so it had run out when the swap returned.

**Fix.** An operation may run without a read lease once a swap that was sent after it began has won, and the steward has then answered its mount.
Nobody had taken over or suspended the mount when it began, so it misses nothing that had ended by then. The answer to a heartbeat already says how old the last swap is.

This is done only just after the second of two slow swaps in a row. At first it was done after any swap, and a steward that woke from a pause then answered
its old calls as of when they began. No promise forbids that, but the simulator wants an answer to be true when it is given.

That makes one answer fresh, and no cache. So pages still need a read lease, and a file that is opened without one loses those that it had.

**Left.** Pages, and replacing a dead mount, need read leases that grow with the store's latency. Every successor would have to learn their length from the head, and the
times of an election would have to follow it. That was not tried: `slow-store-serves-no-pages`, `slow-store-replaces-no-steward`.

**Cost.** None on a usual store. On such a store each operation waits for up to two swaps.

**Test.** `slow-store-serves-nothing`.

**Attacked.** With two mounts on a store that took 1.7 s. One saw the rewrite and the rename that the other had made, also through a descriptor that it had open. A write and close took 46 s.
