# A rename after a rejoin published an empty file

**Found by** a tester of the core, at f13bc70f.

**How it showed.** After a freeze of 40 s under `--rejoin`, `command > next && mv next file && sync .` succeeded and left an empty file.

**Cause.** The close at the command's exit could report nothing, and the rename did not look at the record of losses.

**Fix.** As for [an outage](rename-after-an-outage-publishes-an-empty-file.md).

**Cost.** The same.

**Tests.** `rename-after-a-rejoin-publishes-an-empty-file`.
