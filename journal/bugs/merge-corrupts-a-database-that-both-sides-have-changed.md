# Merge corrupts a database that both sides have changed

**Found by** an independent hunt through e47d27c6.

**How it showed.** `tarn merge` finds no conflict, exits with 0 and destroys a SQLite database to which both sides have committed.

**Cause.** Each was judged by itself.

**Fix.** They are bound, and come all from one side. See [the design](../safe-merges.md).

**Test.** `merge-corrupts-a-database-that-both-sides-have-changed`.
