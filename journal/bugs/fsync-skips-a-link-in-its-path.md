# An fsync does not save a new symbolic link on its file's path

**Found by** a tester of the core.

**How it showed.** A mount made the link `current`, synced `current/file` and was killed. That path then led nowhere.

**Cause.** `Mount::settle_paths` waits only for batches that give a directory a name (`names_directory` in `mount/outbox.rs`). The file itself was unchanged, so the fsync waited for nothing.

**Test.** `fsync-skips-a-link-in-its-path`. With a renamed directory in place of the link, the path is saved.
