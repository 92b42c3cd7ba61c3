# An exit frees a lock before changes that name no writer

**Found by** a tester of how locks hand files over. The author of [the first fix](exit-frees-a-lock-before-its-data.md) had named the part about mappings.

**How it showed.** A program took an `fcntl` lock file, changed another file and exited. The next holder, on another mount, read the old bytes. The change was a store to a mapping, an `ftruncate`, a
hole or a `copy_file_range`, and the descriptor was inherited, or it or a duplicate had been closed. The usual `open`, `mmap`, `close` is enough. It is no regression.

**Cause.** Only an open or a `write` puts a process among a handle's `Holders`, and any close takes it out. The window lasts until the file's own close or release, so the case widens it with a slow close
on another mount. Without that, it showed in 3 tries of 26.

**Fix.** A truncation, a hole and a copy name their thread, and now make its process a holder, as a `write` does. Stores name nobody, but an exit has written them back before its first close. So it also commits the files that
have been stored to, if it opened them, even if it has closed them since, or an ancestor with the same user did. A file that has been emptied is left to its holders. To wait for the announced commits would not do, since the
kernel releases a mapping's file only after the exit's closes.

**Cost.** One read of `/proc` for such a call, unless its thread is a holder's first. An exit with a lock can commit the unfinished changes of an ancestor, or of another of its descendants, to a file that has been stored to. Starting a child
commits that too, if the child closes its copy of the descriptor.

**Still open.** Stores are missed if the file's opener is no living ancestor, or is another user. To commit every file that has been stored to would let any program publish any other's unfinished work.

**Test.** `exit-frees-a-lock-before-unattributed-changes`, `exit-commits-no-strangers-stores`, and `exit-frees-a-lock-before-a-received-mapping`, which is expected to fail.

**Attacked.** It held in 42 scenes: `fcntl` and `flock`; a descriptor that was left open, closed, duplicated, emptied, or opened by a thread that had ended; a mapping that was kept or removed; and another program that mapped the file before or after.
Sixty such exits neither tore nor cut short an ancestor's writes of 8 MiB, though they committed them. Beside 1,000 files that it had stored to, an exit took 0.14 s. [A long outage still dropped an exit's writes](long-outage-drops-an-exiting-programs-writes.md).

**Since then** the mechanism [has been replaced](../changes-that-no-close-follows.md).
