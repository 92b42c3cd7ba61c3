# A newcomer gives a writer whose lease has run out another 30 s

**How it showed.** The only mount of a volume was cut off for 40 s, and another mounted after 35 s. The first came back, and its fsync succeeded.
And if its machine had vanished, `tarn gc` freed none of the files that it had removed, nor did any other mount that stayed for under 30 s.

**Cause.** A newcomer counted each listed writer's silence from its own arrival, since an old head may only mean that the store was down.

**Fix.** In part. A newcomer that finds the head older than a lease summons every writer that it lists as suspended, and gives up those that do not answer
in 1.5 s (`Peer::is_long_silent`). So the second short session frees what a vanished machine held.

**Still open.** A writer in good standing gets a whole lease. Giving it up as well was tried, and [undone](newcomer-lapses-a-briefly-stalled-mount.md). No rule can serve both:
the store, the newcomer and the writer see the same whether it was cut off for 40 s, or the store was down for 35 s and it was cut off for 5 s more.

**Cost.** A writer that was suspended before an outage of over 30 s lapses, if it does not answer a newcomer that is the first to reach the store (`newcomer-lapses-a-suspended-mount`).

**Test.** `newcomer-revives-a-zombie`, which is expected to fail.

**Attacked.** With a mount that stalled for 5 s as an outage of 33 s ended. It lost its unsaved writes, which is why half of the fix was undone.
