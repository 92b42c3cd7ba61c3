# A watch that was slow to add was not found

**Found by** a developer who was looking for the cause of [a lost event](../promise-checks.md) in `upgraded-runs` 239152.

**How it showed.** If `inotify_add_watch` had to wait, its watch got no event until the next sweep of all processes. With 2,000 processes that took over 15 s.

**Cause.** A caller came under suspicion while its GETATTR was being worked out, and was cleared after two searches. But the reply can wait for much longer, as for a directory's move or for a run's changes to be stored.

**Fix.** A caller whose reply has waited is noted again as that is sent.
The checker's watcher was an outsider beside runs, so this fits its lost event. That run left no trace that could prove it.

**Cost.** None.

**Test.** `watch-that-was-slow-to-add-is-not-found`.
