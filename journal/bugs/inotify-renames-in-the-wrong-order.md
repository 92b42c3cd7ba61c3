# Renames were replayed in an order with another outcome

**Found by** the first hunt, at ae38934.

**How it showed.** `mv log.1 log.2; mv log log.1` on another mount was reported the other way round, so a watcher that followed the
events ended up without `log.1`.

**Cause.** A batch holds only the final state of each name, and its renames were left in the order of their new names.

**Fix.** A rename comes before the one that takes the name which it leaves. In a cycle, one rename becomes a removal and a creation.

**Cost.** None.

**Test.** `inotify-renames-in-the-wrong-order`, and a test in `fs/src/watch/entries.rs` that follows every way to rename three files.

**Attacked.** In 25 rounds of six random renames between two directories, one of them newly watched, a copy that followed the events always ended up right.
