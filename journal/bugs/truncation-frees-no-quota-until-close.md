# A truncation through a descriptor frees no room until its commit

**This is open.** Three fixes were tried, and the last was undone.

**How it shows.** A program empties its log with `ftruncate` and keeps it open. Writes to other files still fail with `EDQUOT`.

**Cause.** The truncation is only staged, and the tallies count what is committed. The same goes for holes and for `O_TRUNC`.

**What was tried.** A credit for staged removals would be a way round the quota: write a file, truncate it and never commit, write the next, and read
them all from another mount. So each fix committed the removal early. But a truncation often begins a save, which was then seen half done, and left so by a crash.

| When it was committed | What that broke |
| --- | --- |
| At once, if it was large | Any large save (`quota-empties-a-file-rewritten-by-ftruncate`). Small removals still freed nothing. |
| After 0.4 s, unless the file had been filled again | Any slow save (`quota-commits-a-slow-save`) |
| After 0.4 s, and only if room was short | A slow save on a nearly full volume (`full-quota-commits-a-slow-save`) |

A half-saved file is worse than a refused write. What is left to try is a record by which a refused writer asks the other mounts for room.

**Test.** `truncation-frees-no-quota-until-close`, `small-truncations-free-no-quota`, `burst-outruns-withheld-room` and `open-with-o-trunc-frees-no-quota` are
expected to fail. The three cases in the table hold, and guard the next attempt.
