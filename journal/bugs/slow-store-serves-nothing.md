# A store that took 1.7 s over every request served no call

**Found by** the first hunt, at ae38934.

**How it showed.** Even `stat` on a lone mount failed with `EIO` after 40 s. So did `sendfile`, and nobody replaced a steward that had died.

**Cause.** A read lease ended 1.6 s after its swap was sent, so it had run out when the swap returned. And a read of the head was given up after 1.5 s.

**Tried, and replaced.** At first a call could run without a read lease, once a swap that was sent after it began had won. That served no pages. And a steward that was deposed while
such a swap returned answered as of the call's start, seconds earlier, which the simulator's judge rejected in 15 of 600 runs that aimed at it.

**Fix.** No call runs without a read lease. After two swaps in a row that took over 1.1 s, with no pause of the steward, the head allows read leases of three times as long as the quicker took, up to 10 s
(`steward/long_read_leases.rs`). A successor waits out what the head says, and each head covers what is left of the earlier ones. A silent mount's grace grows by as much.
A mount whose read of the head was slow or timed out gives the next 5 s, and allows the steward two more such times before it takes over. One that finds the store quick replaces a slow steward as before.

**Cost.** None on a usual store. The head has format 8, which earlier builds refuse, from the third slow swap until the last long read lease has ended. In that time a mount that fails holds up
the others' writes for up to 10 s, even if the store has recovered. So does a crash of every mount, once. Beyond 5 s a request, a dead steward is still not replaced, and beyond 10 s nothing is served.

**Test.** `slow-store-serves-nothing`, `slow-store-serves-no-pages`, `slow-store-replaces-no-steward`, and `tools/simulator/src/tests/slow_stores.rs`, whose first test the first attempt fails.

**Attacked.** In the simulator, 800 random plans with slow spells added gave no violation, though nine in ten had long read leases, and each volume ended in an earlier format. No single outage or storm
of 503s, in 1,440 runs, lengthened them. A steward that kept stalling did, and [no longer does](stalling-steward-lengthens-read-leases.md). One whose own route is slow still does.
