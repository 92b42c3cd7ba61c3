# Two stalls lapse a mount over a log that nobody has read

**Found by** a tester of [an attempted fix for stalled readers](resumed-commit-moves-an-append-whose-reader-stalled.md).

**How it showed.** A mount stalled in a close that moved another's append. A third read a different file, or listed the directory, and stalled too. The first then lapsed, and its close failed.

**Cause.** A lease comes with the free keys around it (`Claim` in `lease.rs`), and that fix took all that a suspended mount held to have been read.

**Fix.** That fix is undone.

**Cost.** The bug that it cured is open again.

**Test.** `two-stalls-lapse-over-a-log-that-nobody-read`.

**Attacked.** Nothing of the undone fix is left in the code, and the rest of its commit stands. This case and `make-misses-an-edit-behind-a-redated-output` fail on 3f2acc65 and hold now. The reopened bug shows again, and is listed.
