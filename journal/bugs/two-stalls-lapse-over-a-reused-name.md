# Two stalls lapse a mount that has made a name which the other had just removed

**Found by** a tester of the core.

**How it showed.** One mount removed `lock` and another made it, and both were paused for 2 s before either had stored that. Nobody else touched the directory. The maker lapsed, whichever came back first.

**Cause.** The removal is made again while the maker is absent, so its name is among those that the maker has missed. `holds` (`mount/redo/replay.rs`) takes that for a lock file that came and went, though it is the very removal
on which the create was built.

**Test.** `two-stalls-lapse-over-a-reused-name`. It holds if the second mount makes another name.

**Still open.** No fix has been built. Leaving out one removal by the dropped batch's maker is not safe. A batch keeps only the last value of each key, so the redone removal looks just like one that is followed by a whole turn of the lock file.
So does a later turn, if the first removal was stored after all. Either would let two programs hold the lock. The list would have to name each removal's batch, and a redo would have to keep its batches' numbers and bounds.
