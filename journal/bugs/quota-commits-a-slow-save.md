# Any quota had a slow save committed half-way

**How it showed.** Under a quota of 1 GB with 6 MB in use, a program emptied a file with `ftruncate`, and had begun to fill it when its mount crashed.
The file was left with 3 bytes. A file with holes was left empty, however quick the save.

**Cause.** [Every removal was committed after 0.4 s](small-truncations-free-no-quota.md), whether or not anybody needed its room. And the timer of
one save could fire during the next.

**Fix.** The commit waits for a shortage (`fs/src/quota/removals.rs`): a write on that mount would be refused, or its removals withhold more
than is left. Each commit that is put off has a number, so that it cannot be taken for a later one.

**Cost.** Until then `df` counts the removed bytes, and each such file looks at the volume's use every 0.4 s. No format or protocol changed, so a mount cannot
ask another for room, and the other must guess. It can guess too early (`full-quota-commits-a-slow-save`) or too late (`burst-outruns-withheld-room`). Both are open.

**Test.** `quota-commits-a-slow-save`.
