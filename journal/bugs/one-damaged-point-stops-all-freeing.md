# One damaged point stopped all freeing

**Found by** a tester of the fixes to cleanup. It was new in 6b2bfe45.

**How it showed.** A run that only an old point needed was lost. The bucket then grew past the history's limit, while `tarn gc` succeeded.

**Cause.** The audit failed as a whole if it could not read one run, and the thinning then kept all that was retained.

**Fix.** The audit goes on past a damaged point, and only the packs that its horizon covers stay in doubt. They are kept, but not charged to any point: one bad reply would otherwise have sound points dropped to make room for them. `tarn fsck` now audits the other points too.

**Cost.** Packs from before the damaged point stay, outside the limit, until that point goes. They do not grow. If the present index cannot be read, all that is retained still stays.

**Test.** `one-damaged-point-stops-all-freeing`. `a_pack_that_an_unreadable_point_may_use_is_kept` guards against freeing too much.
