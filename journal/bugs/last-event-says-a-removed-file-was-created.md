# The last event said that a removed name was created

**Found by** a tester of real programs.

**How it showed.** If a mount removes a name just after another has made it, its watchers get DELETE and then CREATE, and nothing more, so they list a name that does not exist.

**Cause.** A mount's own change is raised again if it has overtaken a replayed one. But the names were checked for that before the replay, which can wait 40 ms for evictions, so a change in between was missed.

**Fix.** They are checked after the last call, and by inode. A change that this check misses has raised its own event later than ours, since both hold the directory's lock.

**Cost.** One more look at this mount's own view for each replayed name.

**Test.** `last-event-says-a-removed-file-was-created`, and `believing-watcher-ends-with-the-true-tree`.
