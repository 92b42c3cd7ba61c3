# A rename published a file without a dead mount's appends

**Found by** an independent hunt through e47d27c6. A worker appended a body to a draft that had a header, and its daemon was killed. Another mount synced the draft and renamed it over a saved file, with no error.

**Cause.** An append to a file that has bytes sets no mark.

**Fix.** None. [Two marks were tried](../other-mounts-view-of-lost-writes.md), and each caused another bug.

**Test.** `rename-publishes-a-file-without-a-dead-mounts-appends`.
