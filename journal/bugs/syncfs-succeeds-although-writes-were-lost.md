# `syncfs` succeeded although writes were lost

**Found by** a tester of the core, at f13bc70f.

**How it showed.** After a kill under `--restart`, or a freeze under `--rejoin`, `syncfs` returned 0 through a descriptor from before the loss.

**Cause.** It asked only the handles that were still open for writing.

**Fix.** It ends by consulting [the record of losses](../no-success-on-a-loss.md), and fails once for each descriptor that a disk would fail. The changes that a lapse has taken go into the same record, so they fail a rename too.

**Cost.** None until a mount has lost something. After that, each `syncfs` reads its caller's files in `/proc`.

**Tests.** `syncfs-succeeds-although-writes-were-lost`, and `lost-writes-fail-every-call-that-publishes-or-confirms`. `rename-after-an-asked-rejoin-publishes-no-lost-close` has the lapse.

**Changed test.** A mount now stays lapsed after losing a rename, and so fails even a reader's close of that file. The case's last read therefore leaves its descriptor open. Its scene and assertion are the same.
