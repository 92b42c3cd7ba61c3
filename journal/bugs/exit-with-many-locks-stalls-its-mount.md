# An exit with many locks stalled its mount

**Found by** an independent hunt through e47d27c6.

**How it showed.** When programs ended with a `flock` on each of 96,000 files, every change on that mount waited for up to 80 s.

**Cause.** The daemon started every unlock at once, and each looked at all the calls in flight. Bounding that was not enough: the daemon then spun for over five minutes, and a profile showed that each unlock also searched all the handles that were being released, for those whose closes had failed unheard.

**Fix.** Releases give up their locks 256 at a time, and one that is stuck makes way after a second (`fuse/src/crowds.rs`). The failed closes have a set of their own (`fuse/src/open_files.rs`).

The longest save beside that exit then took 0.23 s.

**Cost.** Another program's lock that ends by a release waits its turn behind the crowd.

**Test.** The case of this name, which is a long one, and the unit test in `crowds.rs`.
