# An unmount succeeded with files that were only in the fast log

**Found by** the first hunt, at ae38934.

**How it showed.** The last mount was unmounted while the main bucket was failing. `tarn umount` succeeded, and the paused volume
depended on its log's zone for as long as nobody mounted it.

**Cause.** A steward that was closing the volume gave up after one failed checkpoint, since everything was durable. A mount that
could not say goodbye in time reported success too.

**Fix.** With a fast log, the steward goes on trying (`steward/retirement.rs`). A mount whose time runs out fails its unmount if it knows of
any batch that is not checkpointed, since it may be the last (`mount/life_cycle.rs`). A mount that is bid goodbye leaves the duty with those that stay.

**Cost.** With a fast log and a failing main bucket, the last unmount takes up to 60 s, where it took 30. A mount that is cut off from
its steward fails its unmount even if other mounts go on to checkpoint its changes, since it cannot know that.

**Test.** `umount-leaves-files-only-in-the-fast-log` and `umount-outlasted-by-an-outage`.

**Attacked.** An unmount [succeeded with a stranded chunk in the log](fork-lacks-a-stranded-chunk.md).
