# A purge skipped a pack with a damaged chunk, and succeeded

**Found by** a tester of limits.

**How it showed.** One flipped bit in a file makes `tarn history --purge` leave other files' removed bytes in the store, and it still succeeds.

**Cause.** Compactions avoid a pack that has stopped one. A purge's did so too, and still counted as done.

**Fix.** The command ends with [a check of what is stored](../checked-purges.md), which fails and names the pack. All other packs are scrubbed, however many are damaged. An ordinary compaction that meets a damaged pack now notes all such packs among those that it was emptying, so the second try of `tarn gc` is not stopped by the next.

**Cost.** A purge reads the volume's packs twice, and those that it rewrites three times.

**Test.** `purge-skips-a-pack-with-a-damaged-chunk`, and `damaged_packs_stop_only_one_compaction_and_a_purge_names_them_all`.
