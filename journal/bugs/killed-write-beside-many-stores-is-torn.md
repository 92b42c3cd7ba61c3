# A killed write was torn if a mapping had stored much beside it

**Found by** a developer who was working on related bugs, and first recorded in 811d7592.

**How it showed.** A program was killed half-way through a `write` of 4 MiB, while another had stored 2 MiB to the same range. The first half of the call stayed.

**Cause.** The savepoint [kept a copy of the stores](killed-write-takes-mapped-stores.md) to put back, and was given up at 1 MiB.

**Fix.** It needs no copy. A store's range is taken out of what the call counts as having written, so a rollback leaves it alone. And filler that the call has
displaced is no longer put back, where it would have passed for a write and replaced another mount's bytes.

**What was left.** A rollback leaves each separate store as a fragment, and one commit can hold only so many. So the savepoint is still given up once the stores have
cut the call into 16,384 stretches. To go further, the rollback would have to read the file and put filler between them. [That has since been mended](scattered-stores-outnumber-a-commit.md).

**Cost.** None.

**Test.** `killed-write-beside-many-stores-is-torn`, and `killed-write-puts-filler-back` for the filler.

**Attacked.** A killed call over a page with filler kept both the store and another mount's later write. That is now the second case.
