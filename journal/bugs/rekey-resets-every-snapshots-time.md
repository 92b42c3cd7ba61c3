# A rekey reset every snapshot's time

**Found by** a tester of the fixes to commands and runs.

**How it showed.** After tarn rekey, every snapshot is listed as taken just now.

**Cause.** [A fix](snapshot-writes-with-the-key-from-before-a-rekey.md) had it rewrite the heads, whose age stood for that time.

**Fix.** The age of the snapshot's name does. A detach had reset the times in the same way.

**Cost.** None.

**Test.** `rekey-resets-every-snapshots-time`.
