# A commit that waited for a checkpoint lost its writes

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 1842873d.

**How it showed.** After 160 MiB had been replaced through a mapping, 2 MiB of the file had its old bytes, though `msync` and `close` had
succeeded. Plain files of under 4 MiB came out empty in the same way, once they were written faster than checkpoints took them. It came with
[the bound on the backlog](checkpoint-backlog-stalls-resume.md).

**Cause.** A commit gives up its staged writes once `Transaction::confirm` has said that this attempt is the one that counts. The backlog
was looked at only afterwards. So the attempt was thrown away, and the next one committed nothing.

**Fix.** `confirm` fails for every reason for which an attempt is thrown away: the backlog, and also a wait for an absent writer, a block
that is missing and a damaged value.

**Cost.** None.

**Test.** `slowed-commit-loses-its-writes`.

**Attacked.** Nine programs on three mounts wrote, appended, mapped, truncated, punched, locked, renamed and set attributes while checkpoints were
held back: by itself, with pauses, with cuts, with failed and unanswered PUTs, and with the steward killed. A cold mount had every byte whose close had succeeded.
So it did after an unmount or a `SIGTERM` during a slowed commit. Reading the other transactions for side effects found [a deadlock](reopened-nameless-file-deadlocks.md).
