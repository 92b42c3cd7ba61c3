# A close failed for the quota's sake

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 198b881d.

**How it showed.** Two mounts each replaced one file's bytes, at different offsets, so that both were kept. Near twice the limit, the later `close` gave `EIO`, and its writes were lost.

**Cause.** That refusal was [the bound](rewrite-finds-its-room-taken.md) on doubling a file again and again.

**Fix.** No commit asks the quota. The bound is on writes (`fs/src/quota.rs`): if the volume would be far over its limit with every staged byte counted in full, a write must lie in place.
That is within the first bytes of a file without holes, up to as many as it held. Any number of those leave the file no larger.

A limit can be set far below what a volume holds, and its sparse files and emptied logs must still be rewritten then. So setting a limit records what the volume holds,
and "far over" is twice the larger of the two. On such a volume `ftruncate` now frees its room too.

**Cost.** One more key, which earlier builds ignore. A volume whose limit an earlier build set below half its size lacks it until the limit is changed, and refuses such rewrites.
Races can take a volume whose limit was lowered to twice its old size. The last race that begins below the bound can end above it.

**Test.** `close-fails-at-twice-the-quota`, `quota-evaded-by-merging-rewrites`, `quota-evaded-by-merging-appends-and-holes`, and in `life_cycle/quotas.rs`,
`any_rewrite_fits_under_a_limit_that_was_set_far_too_low`.

**Attacked.** Three mounts overwrote, emptied and moved one sparse file at once, in random orders. No close failed, and the file stopped at twice the limit. But the new rule refused [rewrites of files with holes](full-quota-empties-a-rewritten-sparse-file.md)
on a volume that one crash had left over its limit, which emptied them. That is fixed in part.
