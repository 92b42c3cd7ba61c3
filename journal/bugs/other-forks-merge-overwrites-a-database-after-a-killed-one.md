# Other fork's merge overwrites a database after a killed one

**Found by** [an attack on moments and on merges after a kill](../attacks/moments-and-killed-merges.md).

**How it showed.** One fork's merge was killed while a database's path had its placeholder. An older fork's merge, which would have been a conflict before and after, then exited with 0, and the parent's own commits were gone.

**Cause.** A placeholder meant that the target had no database to keep, whichever merge had left it.

**Fix.** It means that only to a pair whose record still offers that database. A new database's offer is no longer withdrawn once its placeholder is there. After a rollback the offer is forgotten, so the placeholder is then a conflict for its own fork too, which `--theirs` ends.

**Test.** `other-forks-merge-overwrites-a-database-after-a-killed-one`.
