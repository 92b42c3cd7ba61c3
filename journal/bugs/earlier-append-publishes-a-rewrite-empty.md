# An earlier append published a rewrite empty

**Found by** a tester of the fixes to mappings and truncation.

**How it showed.** A rewrite that began within a second of an append was seen empty on other mounts, and a crash left it so.

**Cause.** With [the fix for refused opens](../truncating-opens.md), the commit before an open's truncation had gone. So an earlier writer's handle still had a share in what was staged, and committed the truncation.

**Fix.** That commit is back, now after the kernel has granted the open. Merely to end that share would let a close succeed with nothing saved. An earlier writer that has itself cut the file still keeps its share.

**Cost.** Such an open waits for that commit. The model of `like-ext4` demands it again.

**Test.** `earlier-append-publishes-a-rewrite-empty`.
