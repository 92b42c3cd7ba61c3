# Two mounts' `link` calls waited for each other

**Found by** a developer who was working on related bugs, and first recorded in ffe44331.

**How it showed.** Two mounts wrote to files that both had open for reading, and linked them at the same moment. The calls took 1.6 to 2 s.
It came with [the fix for short copies](copy-stops-short-after-rename.md).

**Cause.** A `link` registered its reply, and then waited for the other mount to heed an alert. But a mount heeds an alert only once the
file's registered replies have been sent, so each waited for the other until the alerts timed out.

**Fix.** The `link` commits the file and waits for the alert before it registers its reply.

**Cost.** None.

**Test.** `link-waits-for-its-own-reply`.

**Attacked.** Three mounts wrote and linked one file at once, 20 times: plainly, beside a thread that went on writing, and followed by writes, a `rename` and an `unlink`. None took over 1.5 s.
