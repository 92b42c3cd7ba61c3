# A stopped mount saved the stores to a new mapping

**Found by** a tester who attacked [the stop](../stopping-after-lost-writes.md). After the stop, a program mapped a descriptor from before and cleared a record whose copy had been lost. Its close succeeded.

**Cause.** Write-backs and closes pass, and nothing refused the first fault.

**Fix.** On a stopped mount, a fault fails if its descriptor can store and its file has had no pages since that was opened. Stores to an older mapping still pass, as `stopped-mount-saves-stores-to-an-old-mapping` shows. To refuse those would lose stores from before the kill, which cannot be told from later ones.

**Test.** `stopped-mount-saves-stores-to-a-new-mapping`.
