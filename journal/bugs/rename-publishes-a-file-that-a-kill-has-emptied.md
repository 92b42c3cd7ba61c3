# A rename published a file that a kill had emptied

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** After a daemon with `--restart` was killed, `command > tmp && mv tmp file` succeeded and left an empty file.

**Cause.** A rename was refused only while a handle that had lost writes was still open.

**Fix.** As for [an outage](rename-after-an-outage-publishes-an-empty-file.md). An heir inherits the record, with the files that have been written afresh.

**Cost.** The same.

**Tests.** `rename-publishes-a-file-that-a-kill-has-emptied`, and `lost-writes-fail-every-call-that-publishes-or-confirms`.
