# A synced truncation gave up its room, and left its file empty

**How it showed.** On a volume that was a little over its quota, a program called `ftruncate`, `fsync` and `write`. The write was no larger than the old
contents, and failed with `EDQUOT`. That came with [the lending of room](rewrite-finds-its-room-taken.md).

**Cause.** An `fsync` before the first new write was taken to mean that the file was to stay short. That was a guess at what the program meant.

**Fix.** The rule is gone. A file may hold again what it held until the descriptor that truncated it is closed, whatever comes in between.

**Cost.** The room of a synced truncation is only lent, and so counts towards the bound on lending (`lent-room-runs-out`).

**Test.** `synced-truncation-leaves-a-file-empty`.
