# An fsync did not save a new symbolic link on its file's path

**Found by** a tester of the core.

**How it showed.** A mount made the link `current`, synced `current/file` and was killed. That path then led nowhere.

**Cause.** `Mount::settle_paths` waited only for batches that give a directory a name. The file itself was unchanged, so the fsync waited for nothing.

**Fix.** It waits for batches that name a symbolic link too (`waypoint` in `mount/outbox.rs`).

**Cost.** An `fsync` of an unchanged file waits for one PUT if its mount has just made or seen any link.

**Test.** `fsync-skips-a-link-in-its-path`. With a renamed directory in place of the link, the path is saved.

**Attacked.** With a new link to an older one, a hard link to a link, and a directory's fsync, each as the maker died and the syncing mount stalled. All hold.
