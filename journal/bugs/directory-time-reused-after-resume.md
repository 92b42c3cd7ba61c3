# A directory showed one time both without a file and with it

**Found by** the first hunt, at ae38934.

**How it showed.** A mount created a file and stalled during its close. Another had been shown the directory's new time, and then listed it
without the file. After the resumption the file was there under that same time, and Python's importer never found it.

**Cause.** A tally is shown as a preview ahead of its batch, and the redo repeated that tally unchanged.

**Fix.** A redone change takes a new step in its directories' tallies, from the present time (`Redo::bring_up_to_date`).

**Cost.** None.

**Test.** `directory-time-reused-after-resume`.

**Attacked.** Somebody who did not write the fix stalled the mount in `rm`, `mkdir`, `ln`, and `mv` within and into the directory, after the new time
had been shown. Each got another time on resuming.
