# A late commit that cannot reach the store holds up other mounts (open)

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** One mount was cut off from the store alone, and a closed file was unmapped there. A healthy mount's `stat` of it waited for up to 35 s, where 2.5 s is promised. Before [the fix for late commits](last-unmapping-commits-late.md), it gave the old size at once.

**Cause.** The releasing mount still answers its peers, so it is not suspended, and its answer waits for the upload.

**Why it stays.** The old bug was worse: with no fault at all, other mounts read old bytes, and their synced writes were replaced. The releasing mount cannot tell a store that is gone from a slow upload, and its commit
may yet succeed. So to let the others go on would bring that loss back for every large file. Only this file's calls wait, and they fail with `EIO` after 40 s.

**Test.** `late-commit-without-a-store-holds-up-other-mounts`, which is expected to fail.

**Since then** the mechanism [has been replaced](../changes-that-no-close-follows.md).
