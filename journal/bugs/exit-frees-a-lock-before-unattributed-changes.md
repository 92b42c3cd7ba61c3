# An exit frees a lock before changes that name no writer (open)

**Found by** a tester of how locks hand files over. The author of [the first fix](exit-frees-a-lock-before-its-data.md) had named the part about mappings.

**How it showed.** A program took an `fcntl` lock file, changed another file and exited. The next holder, on another mount, read the old bytes. The change was a store to a mapping, an `ftruncate`, a
hole or a `copy_file_range`, and the descriptor was inherited, or it or a duplicate had been closed. The usual `open`, `mmap`, `close` is enough. It is no regression.

**Cause.** Only an open or a `write` puts a process among a handle's `Holders`, and any close takes it out. The window lasts until the file's own close or release, so the case widens it with a slow close
on another mount. Without that, it showed in 3 tries of 26.

**Test.** `exit-frees-a-lock-before-unattributed-changes`, which is expected to fail.
