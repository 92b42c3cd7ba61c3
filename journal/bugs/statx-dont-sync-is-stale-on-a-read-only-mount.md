# `statx` with `AT_STATX_DONT_SYNC` is stale on a read-only mount

**Found by** a tester of the fixes to names and limits.

**How it showed.** On a --read-only mount, AT_STATX_DONT_SYNC on an open file keeps the old link count.

**Cause.** Its case has what was read.

**Still open.** No fix was tried.

**Test.** `statx-dont-sync-is-stale-on-a-read-only-mount`, which is expected to fail.
