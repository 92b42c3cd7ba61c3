# A new watch heard a made-up name

**Found by** a tester of real programs, and again by `believing-watcher-ends-with-the-true-tree`.

**How it showed.** A watch got `MOVED_FROM` for a name of 255 letters that never was, in 3 of that test's first 12 rounds.

**Cause.** A directory whose move the kernel has already followed gets its `MOVE_SELF` from a rename of a made-up name, unless its parent is watched. That was decided by the watches that were being told, which are only the new ones when those catch up. It also missed a watch that had yet to be found.

**Fix.** All known watches count, and the rename waits until no program has checked the parent since the last search. That alone still failed the case, so the RENAME checks again, and a GETATTR of the parent then waits for the call's end.

**Replaced.** In a parent that was never left alone, a watch that had been added in the last 0.1 s still heard the name. That rename is now made [in a limbo](../limbo.md).

**Test.** `new-watch-hears-a-made-up-name`.
