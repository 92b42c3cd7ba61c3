# Close lost to a lapse is never told to other mounts

**Found by** a tester of the core.

**How it showed.** A lone mount lapses with a commit unstored. It rejoins and knows of the loss, yet another mount's rename replaces a saved file with the empty one.

**Cause.** `Context::update_losses` entered the commits that a lapse had taken only in the mount's own record. They had left the register with their commit.

**Fix.** Each batch in the outbox lists the files that it commits, with the versions that lack those writes. A lapse keeps that list, and so does an heir. Unless the next steward says that the batches have survived, the list is entered in the register.
The losses of the mount's own record would not do: they include directories, changes of attributes and other mounts' batches, and name no versions.
A steward now joins two losses of one file, where the later notice replaced the earlier. A mount that has been away may bring the stale one.

**Cost.** With `--restart`, one more entry in the estate for each commit. If a commit was stored and no steward can say so, its file is barred on every mount until `sync FILE`, as it was on its own.
While the mount is still away, nobody can know of the loss.

**Test.** `close-lost-to-a-lapse-is-never-told-to-other-mounts`.
