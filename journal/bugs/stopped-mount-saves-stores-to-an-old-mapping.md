# A stopped mount saved stores to an old mapping

**Found by** a tester of [the stop](../stopping-after-lost-writes.md).

**How it showed.** A child copied a record out of a mapped queue, and a kill lost that copy. The child's exit hid the error, so its parent cleared the record, and the stopped mount saved that.

**Cause.** Write-backs passed, since a store from before the kill cannot be told from a later one.

**Fix.** Until a close fails unheard, no program knows more than it did before the kill, so its stores are as good as earlier ones. That close now has every dirty page written back before it is answered. From then on write-backs are refused, and reported as lost (`Losers::end_stores`).
If only runs have been misled, the mount goes on by itself, so a file that an outsider may have mapped is spared.

To end the stores as the heir starts would lose those of programs that nobody has misled. To refuse faults would kill programs that only read, and a reader's fill would get round it.

**What is left.** A stop that comes only after the close, as when a release fails for good, ends no stores.

**Test.** `stopped-mount-saves-stores-to-an-old-mapping`.
