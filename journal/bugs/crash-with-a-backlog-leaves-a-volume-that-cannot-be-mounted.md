# A crash with a backlog left a volume that could not be mounted

**Found by** an independent hunt through e47d27c6.

**How it showed.** After all mounts had died with over a gigabyte in their lanes, a machine with a link of 80 Mbit/s failed to mount, each time, and blamed the store.

**Cause.** A recovery fetched every segment whole, and the mount gave up after two minutes at most, however well that was going.

**Fix.** It reads only the segments' starts, and the mount waits while it reads further (`coordination/src/lane.rs`). The lanes [are bounded](../lanes-backlog.md) too.

**Test.** The case of this name, which is a long one, and which `scripts/test-releases.sh` runs on a backlog that the last release has made. CI has `recovery-does-not-wait-for-files-bytes`, and `a_recovery_goes_on_only_while_it_reads_further`.
