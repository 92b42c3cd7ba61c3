# A rename published a file without a dead mount's appends

**Found by** an independent hunt through e47d27c6. A worker appended a body to a draft that had a header, and its daemon was killed. Another mount synced the draft and renamed it over a saved file, with no error.

**Cause.** An append to a file that had bytes set no mark.

**Fix.** The first append after each commit [marks the file](../other-mounts-view-of-lost-writes.md), unless its mount is out of touch. That part stays open, as `rename-publishes-a-file-without-a-cut-off-mounts-appends`.

**Test.** `rename-publishes-a-file-without-a-dead-mounts-appends`.
