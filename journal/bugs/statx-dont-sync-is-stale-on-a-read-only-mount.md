# `statx` with `AT_STATX_DONT_SYNC` is stale on a read-only mount

**Found by** a tester of the fixes to names and limits.

**How it showed.** On a --read-only mount, AT_STATX_DONT_SYNC on an open file keeps the old link count.

**Cause.** The daemon passes such attributes on by a SETATTR of its own, which the kernel refuses on a read-only mount.

**Fix.** There it has the kernel ask for them, twice, since an older reply can keep the first answer out.

**Cost.** Two calls in place of one.

**Test.** `statx-dont-sync-is-stale-on-a-read-only-mount`.
