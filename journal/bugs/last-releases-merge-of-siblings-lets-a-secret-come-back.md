# Last release's merge of siblings lets a secret come back

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** Release 0.2.0 merged a secret into a parent and a sibling. The parent removed it, and this release's merge of the sibling brought it back with status 0.

**Cause.** That release left its record under the giver alone, so the file passed for the sibling's own work.

**Fix.** A pair's first merge [reads the whole family's records](../safe-merges.md#when-a-base-is-unknown). That cannot help once the giver has been destroyed.

**Test.** `tests/reproducers/last_release_merges.py`.
