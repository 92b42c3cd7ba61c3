# Renames that were queued behind a swap of a link waited beyond their deadline

**Found by** a tester who was checking the promises, and first recorded in 8bb4d1ed.

**How it showed.** In an outage of 50 s, a rename took 49.8 s.

**Cause.** A swap [waits until it is stored](make-misses-old-times-put-in-place.md), under the kernel's locks, and succeeds even if that wait runs out. Only a request that failed made those
that were queued behind it share its deadline, so each swap gave the next call a fresh 40 s. The removal or rename of a lock file waits in the same way.

**Fix.** A rename or a removal that has outlasted its deadline in an outage counts as such a failure, whatever it returns (`requests/dispatcher.rs`).

**Cost.** None.

**Test.** `swaps-of-links-outwait-deadline`.

**Attacked.** With three swaps, the removal and the rename of a lock file, and a `mkdir`, queued together in an outage of 54 s. Each ended within 42 s.
