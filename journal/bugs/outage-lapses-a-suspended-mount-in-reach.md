# An outage lapsed a suspended mount that was within reach

**Found by** a tester who was checking the promises.

**How it showed.** A mount stalled for 8 s, the steward left, and the store was down for 36 s. A new mount found the store first, and gave the old one up at once.

**Cause.** A newcomer gives each member of an old head 1.5 s to answer a knock. The silence that the last steward had recorded was counted against that time too.

**Fix.** The knock has its own 1.5 s, and earlier silence counts only against the write lease (`steward/suspension.rs`).

**Cost.** None.

**Test.** `outage-lapses-a-suspended-mount-in-reach`.
