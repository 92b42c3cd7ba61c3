# A watcher heard the daemon open the root

**Found by** a tester who was attacking [the fix for crossed renames](crossed-renames-deadlock-in-the-root.md), which had caused it.

**How it showed.** A watch on the root heard `OPEN` and `CLOSE_NOWRITE` each time that an unseen write was committed for another mount.

**Cause.** `open_by_handle_at` takes no `O_PATH` descriptor for the mount, so the daemon opened the root for reading.

**Fix.** The thread takes the root as its own working directory for that call. This holds for all of the daemon's calls by number.

**Cost.** None: it saves two requests.

**Test.** `commit-shows-a-watcher-an-open-of-the-root`.
