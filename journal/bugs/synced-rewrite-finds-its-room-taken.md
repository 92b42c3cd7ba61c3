# A synced rewrite found its room taken

**Found by** a developer who was working on related bugs, and first recorded in b5c85e7d.

**How it showed.** A program opened a file with `O_TRUNC` and synced it. Another took the room, and a rewrite of the same size got `EDQUOT`, which left the file empty.

**Cause.** An `fsync` before the first new write [ended the file's claim to its room](synced-truncation-leaves-a-file-empty.md). That was a guess at what the program meant.

**Fix.** The rule is gone. `O_TRUNC` keeps its room until the descriptor is closed, whatever is synced.

**Two cases contradicted each other.** `quota-evaded-by-ratcheting-rewrites` set its scene with the same two calls, and needed another file to get the room. Under the limit, only one of the two files can have it.
The rewrite wins, since its old bytes are gone. That case now empties its files with `ftruncate` and `fsync`. They then have the same leeway to grow back as the rule gave them, so it attacks the same code, with the same bound.

**Cost.** A synced `O_TRUNC` frees no room while its descriptor is open, like any other (`open-with-o-trunc-frees-no-quota`).

**Test.** `synced-rewrite-finds-its-room-taken`.

**Attacked.** With `fdatasync`, a synced header, the sync and close of a second descriptor, the close of a duplicate, a child's end, a sync of the directory, a wait of 8 s, and a rival on another mount. The rewrite kept its room each time.
