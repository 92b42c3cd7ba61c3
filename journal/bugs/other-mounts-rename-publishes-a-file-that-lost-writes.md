# Another mount's rename published a file that had lost writes

**Found by** the fixer of the record of losses.

**How it showed.** A rename on one mount replaces a saved file with one whose writes another mount is known to have lost.

**Cause.** Only the writer's own mount had the record of that loss.

**Fix.** Losses go into [the register of unsaved writes](../register-of-unsaved-writes.md), which every mount's renames, links, grants and syncs consult. An heir brings its predecessor's with its join.

**Cost.** See the register's entry.

**Test.** `other-mounts-rename-publishes-a-file-that-lost-writes`.
