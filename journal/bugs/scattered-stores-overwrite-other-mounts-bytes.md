# Many scattered stores overwrote another mount's bytes, and filled the daemon's memory

**Found by** a developer who was working on related bugs, and first recorded in 7397132f.

**How it showed.** After 16,384 separate stores to a file, whole pages replaced another mount's writes again. And with a store to every
other byte of 1,000 open files, 15 MiB of them took 335 MiB of the daemon's memory.

**Cause.** [Filler](mapping-overwrites-other-mounts-bytes.md) was bounded for each file, and not for the mount. Beyond the bound it was
staged as if it had been stored.

**Fix.** A write-back is staged in runs of up to 4,096 stores, and the file is committed between them before its filler runs out of room.
Once a mount has half a million stretches of filler, any is enough for that, and at a million there is no more room. A file with a staged
truncation, a failed commit or a `write` call under way is not committed for this, so whole pages can still win there.

**Cost.** Other mounts can see such stores before `msync`, as POSIX allows. Changing every fourth byte of 32 MiB through a mapping took 3.7
s in a debug build, against 0.3 s in a release build without this. Replacing 160 MiB with random bytes took 3.0 s against 1.8 s.

**Test.** `scattered-stores-overwrite-other-mounts-bytes`, `scattered-stores-fill-memory`. Truncated files were
[mended later](scattered-stores-after-a-truncation-overwrite.md).

**Attacked.** Half a million stores were written back during an outage of 6 s, beside another mount's writes to those pages, and all of both were
kept. When a mount lapsed or resumed amid write-backs, nothing that `msync` had confirmed was lost.
