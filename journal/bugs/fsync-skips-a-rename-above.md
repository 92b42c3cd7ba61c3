# An fsync did not save an earlier rename of a directory above its file

**Found by** the first hunt, at ae38934.

**How it showed.** A directory was renamed, an unchanged file below it was synced, and the mount was killed. The file came back under its old path.

**Cause.** An fsync waited only for the batch that last changed its own inode.

**Fix.** A file does not know its directories. So an fsync, and a writer's close, also wait for the last unsaved batch that names any directory,
whether this mount made it or carries it (`Mount::settle_paths`). A rename by another mount that this one has not followed is not waited for.

**Cost.** One PUT for an fsync that has nothing of its own to save, if a directory has been made or moved in the last 0.6 s.

**Test.** `fsync-skips-a-rename-above`.

**Attacked.** Only its case was run again. A move that the syncing mount never followed changes neither the file nor a path that the caller used, so it was not counted as a break.
