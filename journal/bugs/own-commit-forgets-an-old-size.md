# A mount's own commit made it forget an old size

**Found by** a tester of how files are written and read, in an attack on [the fix for writes at an older size](write-at-an-older-size-meets-a-moved-append.md). It is not a regression.

**How it showed.** A program sought the end of a log, and another on its mount appended a line. A third mount's close then moved the records, and the program's write landed in one that had been closed before it asked, with no error.

**Cause.** A commit clears `shown_ends`, since those sizes allowed for what it moves itself. They did not allow for what another mount's later commit moves.

**Fix.** It keeps them, as of the counts that it has left, unless it cuts them off or ends the file in a plain write. At first any truncation dropped them, in the mistaken belief that no append could move after one.

**Cost.** After another mount's move, a deliberate overwrite of a record fails at those sizes too.

**Test.** `own-commit-forgets-an-old-size`.

**Attacked.** The case fails on a92076ba and holds now. After a move, `>`, `>>`, `1<>`, `cp`, `sed -i`, `shred` and `dd conv=notrunc` from the start all succeed, and so does a write after a read, a mapping or a `sendfile` of that place through the same descriptor. The cost has [a case](deliberate-overwrite-of-an-append-fails.md). Appends [can still move after a truncation](trimmed-log-forgets-an-old-size.md) that leaves them, which is mended.
