# The first snapshot or fork of a volume in use failed on a slow store

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in ba6c3f77.

**How it showed.** With requests of 0.7 s or more, `tarn snapshot` tried for one or two minutes, and then said that the volume keeps changing.

**Cause.** The first fork of a volume marks its head as having pins, with a swap of its own. A steward that gives read leases swaps every 0.6 s, and so without a pause on such a store.
The head that the command had read was always gone when its swap arrived.

**Fix.** A command that loses that race asks the steward to set the mark in its next head, and goes on trying meanwhile (`coordination/src/checkpoint.rs`). The mark only makes whoever
deletes look for pins, so it does not matter who sets it. A steward whose swap is spoilt by the command's mark stays in office, even if that swap had the mark too.

**Cost.** One more kind of greeting, on which an earlier steward hangs up. A command that cannot reach the steward can still lose twenty times, and each loss takes up to 0.3 s longer.

**Test.** `first-snapshot-starves-on-a-slow-store`.

**Attacked.** Only a mark and a retirement keep a head's revision and nonce, and a retired head does not decode, so the second try of a swap can replace nothing but a mark. It is still conditional.
The simulator's `rival_marks_neither_get_lost_nor_depose_the_steward` races both marks with handovers, crashes, stalls, lost replies and late writes, and then collects garbage. 1,500 seeds found nothing.
With the earlier condition in `swap` it fails, since the steward is deposed. Anybody who can read the head can ask for the mark, which costs the steward a listing for each deletion.
Two first snapshots and a fork were taken at once, with requests of 0.8 s, and twice more with the steward killed meanwhile. All succeeded within 16 s, and kept a file that was then removed and collected.

**Replaced.** Asking left `first-snapshot-starves-out-of-the-stewards-reach` open. Now every steward's head has the mark, so there is no race to lose, and the greeting and the second try of a swap have gone.
Setting the mark in `tarn create` alone would have left out the volumes that exist. The cost is one listing each time a steward deletes more than segments.
