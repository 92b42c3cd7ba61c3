# A full volume refused a store over saved bytes

**Found by** a tester of the clients.

**How it showed.** `msync` gave `EDQUOT` for three bytes, where a `write` of them worked.

**Cause.** Stores are staged as whole pages, and the rest of that page was a hole, whose zeros needed room.

**Fix.** If whole pages do not fit the quota, the stores are staged one by one.

**Cost.** Such a file gets a fragment for each store.

**Test.** `full-quota-loses-a-store-over-saved-bytes`.
