# An earlier commit hid a lapsed mount's loss

**Found by** a tester of the core.

**How it showed.** Two mounts took turns at a file, one lapsed, and the other's rename published it without the last write.

**Cause.** The steward took the stored batch of an earlier turn for the commit of the staged writes.

**Fix.** That mark is dropped when any mount's later batch shows the version that the entry names.

**Cost.** None that we know of.

**Test.** `earlier-commit-hides-a-lapsed-mounts-loss`.
