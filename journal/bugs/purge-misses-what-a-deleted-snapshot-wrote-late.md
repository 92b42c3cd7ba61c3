# A purge missed what a deleted snapshot had written late

**Found by** a tester of the operator's tools.

**How it showed.** A stalled tarn snapshot whose snapshot is deleted stores file bytes that no gc, purge or destroy ever removes; the purge reports success with 0 pins.

**Cause.** With no name and no pin, nothing led to that snapshot's directory again.

**Fix.** gc, a purge and destroy list `snapshot/`, and empty each directory whose head says that it has been destroyed.

**Cost.** One listing, and a GET for each snapshot that has objects of its own.

**Test.** `purge-misses-what-a-deleted-snapshot-wrote-late`.
