# A copying reader's unlock publishes half a rewrite

**Found by** a tester of the fixes to mappings and truncation.

**How it showed.** A reader copied a file by `sendfile` under a shared lock, and its unlock committed half of a rewrite, though nobody had mapped anything.

**Cause.** The file had pages and a handle that could be mapped, which counts as [a rewrite through a mapping](readers-unlock-publishes-half-a-rewrite.md).

**Fix.** The pages are written back first, so that only true stores count. If that fails, the unlock commits as before.

**Cost.** Such a reader also drops the pages when it makes its lock shared.

**Test.** `copying-readers-unlock-publishes-half-a-rewrite`.
