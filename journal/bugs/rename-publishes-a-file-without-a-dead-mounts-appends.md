# A rename published a file without a dead mount's appends

**Found by** an independent hunt through e47d27c6.

**How it showed.** A worker appended a body to a draft that had a header, and its daemon was killed. Another mount synced the draft and renamed it over a saved file, with no error.

**Cause.** An append to a file that has bytes set no mark.

**Fix.** It sets one if its mount has written the file alone, and does not sync it as a log ([the options](../other-mounts-view-of-lost-writes.md#a-rename-without-a-dead-mounts-appends)).

**What is left.** A log's appends, and those to another mount's file (`rename-publishes-a-log-without-a-dead-mounts-appends`).

**Test.** `rename-publishes-a-file-without-a-dead-mounts-appends`.
