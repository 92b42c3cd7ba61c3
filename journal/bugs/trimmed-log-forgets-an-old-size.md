# Trimming a log made a mount forget an old size

**Found by** a tester of how files are written and read, in an attack on [the fix for a mount's own commits](own-commit-forgets-an-old-size.md). It is not a regression.

**How it showed.** A program sought to the end of a log. A torn last record was cut off, and before or after that another mount's close moved the appends. The program's write then landed in a closed record, with no error.

**Cause.** Any truncation voids all the sizes that have been shown, even those below the cut. But the appends that it leaves can have moved, or can still move.

**Fix.** A truncation voids only the sizes that lie beyond the file's end when the mount next looks. Only one that empties the file sets its count of moves to zero, which voids all that have been overtaken.

**Cost.** None in a file whose appends have not been moved since it was last emptied. In others, [a deliberate overwrite of a record fails](deliberate-overwrite-of-an-append-fails.md) at more sizes:
those that a truncation has left or the file has grown back to, and another mount's trim counts as a move. A false `EIO` is the lesser harm, since the other is a silent overwrite.

**Test.** `trimmed-log-forgets-an-old-size`.

**Attacked.** The case fails on 3f2acc65 and holds now. An open descriptor replaced no record in 64 scenes: each of four mounts trimmed the log once or twice, grew it or truncated it to its own size, before the move or after it.
In 3,400 random appends, truncations and overwrites on three mounts, in files with no move since they were last emptied, no call failed. A size that was shown of a closed file is still
[forgotten when a later one is](write-at-an-older-size-meets-a-moved-append.md), with or without a truncation.
