# A purge missed segments from before a `move-log`

**Found by** a tester of the operator's tools.

**How it showed.** A daemon was killed before its last deletion, and the volume was then given a fast log. A removed secret survived every `tarn gc` and purge, which succeeded.

**Cause.** With a fast log, the store hid all of the main bucket's `log/` from listings, and sent every deletion of a segment to the fast log.

**Fix.** A listing hides only the old seals, and a segment is deleted from both buckets.

**Cost.** With a fast log, a deletion of nothing but segments takes one more request.

**Test.** `purge-misses-segments-from-before-a-move-log`.
