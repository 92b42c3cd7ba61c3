# An upgrade dropped a closed file after the fast log was lost

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** The old daemon ended, and its heir refused to start without the log.

**Cause.** The old daemon took what was in the log for saved.

**Fix.** The old daemon [moves its part of the log to the main bucket](../leaving-a-fast-log.md) before it ends. The new program's trial also checks the log, which guards an upgrade from the last release.

**Cost.** With a fast log, an upgrade holds changes back for up to 1.5 s more.

**Test.** `upgrade-after-the-fast-log-is-lost-drops-a-closed-file`.
