# The wait for room lengthened the deadline

**Found by** a tester who attacked [the bound on the lanes](../lanes-backlog.md).

**How it showed.** In an outage, an fsync that got no room in the lanes failed after 42 s.

**Cause.** It waited 2 s for room, and its pack then had 40 s from when it was sent.

**Fix.** A pack's time starts up to 2 s before that, but not before its call (`fs/src/spill.rs`). So an older call outlasts only 38 s of failing packs.

**Test.** The case of this name.
