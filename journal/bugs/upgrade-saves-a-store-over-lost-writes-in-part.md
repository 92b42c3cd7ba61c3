# After an upgrade, a store over lost writes was saved in part

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** The file got `.......2` for `record 2`.

**Cause.** The pages that may show discarded writes were not in the estate, so the heir took the one byte that differed from the twin for the store.

**Fix.** The estate has those pages for each open file.

**Cost.** None.

**Test.** `upgrade-saves-a-store-over-lost-writes-in-part`.
