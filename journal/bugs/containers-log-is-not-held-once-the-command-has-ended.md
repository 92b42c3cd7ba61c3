# A container's log was not held once the command had ended

**Found by** a tester of the fixes to commands and runs.

**How it showed.** After the command's end, a line for /proc/1/fd/1 passes unheld and tells of a close that a crash loses.

**Cause.** [A fix](first-processes-output-is-lost-or-not-held.md) gave the front its true outputs back at that end.

**Fix.** It has /dev/null until it has the status.

**Cost.** None.

**Test.** `containers-log-is-not-held-once-the-command-has-ended`.
