# An upgrade beside many written files stalled its mount

**Found by** an independent hunt through e47d27c6.

**How it showed.** With 96,000 written files open, `tarn upgrade` failed, and the mount then answered no change for up to a minute.

**Cause.** It started a commit for every file at once, each of which looked at all the others in flight. They ran on after it had given up.

**Fix.** It commits 256 at a time, and starts no more once it has given up (`fuse/src/dispatch/holding.rs`). On crowded cores the upgrade still gave up after its 15 s, but the longest save beside it took 1.1 s.

**Test.** The case of this name, which is a long one.
