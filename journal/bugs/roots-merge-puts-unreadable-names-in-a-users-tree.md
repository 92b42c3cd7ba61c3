# Root's merge puts unreadable names in a user's tree

**Found by** an independent hunt through e47d27c6.

**How it showed.** While root merged into a user's workspace, that user's `git add -A` failed.

**Cause.** The merge's lock file lay in the tree, and only root could read it.

**Fix.** It lies with the copies in `.tarn-merge-ID/.git`, which git passes over. A watcher that enters such directories still gets `EACCES`.

**Test.** `roots-merge-puts-unreadable-names-in-a-users-tree`.
