# Removed files counted twice, or not at all

**Found by** a developer who was working on related bugs, and first recorded in 0f87a226.

**How it showed.** Beyond the 1,024 largest, a removed file counted against the quota once for each mount that held it. One that only a read-only mount held did not count,
so a user could keep any amount readable.

**Cause.** Mounts told each other of such files in their reservations. Every write read all those lists, so they had a bound. And a read-only mount can store none.

**Fix.** Holding a file is no change to the volume, so it is not stored. Each mount tells the steward which nameless files it has taken up or let go, and the steward tells
each what the others hold (`coordination/src/mount/nameless.rs`, `steward/holders.rs`). A mount keeps the sum up to date, so a write reads one number.

- A mount first stores its changes, so that no other counts a file both with its name and without.
- A suspended mount's files count until it is given up, or is known to have crashed or lapsed.
- A new steward is told afresh. It cannot ask a suspended mount, so until those are back or gone, each mount keeps what the last steward told it.

**Cost.** Two new messages, in version 14 of the protocol, and a new form of reservation under a new key. A removed file that is held for over 0.1 s costs a message to each mount,
and each keeps about 50 bytes for it. Under a quota, a read-only mount now has its kernel evict the files that others remove.
A mount that starts after a steward has stalled does not count what only that one holds, until it is back.

**Test.** `thousands-of-nameless-files-count-twice`, `quota-evaded-by-reading-on-a-read-only-mount` and `nameless-files-count-through-failures`.

**Attacked.** A read-only holder was killed, stopped, stalled past its lease and resumed, and held 10,000 files three times over. The count was exact each time, and went back to nothing.
A file that three other mounts had only cached could be removed and written again at once, 40 times, in a quota with room for one copy.
In 1,000 runs of the simulator, two mounts held a removed file while mounts and stewards stalled, lost their links, left, died and were replaced. Every mount counted it once
(`tools/simulator/src/tests/holders.rs`). In 5 runs it still counted 5 s after it was let go, and in none after 40 s. The one that was traced had a suspended steward that could not say what it held.
