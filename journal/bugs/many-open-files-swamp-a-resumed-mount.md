# A mount with very many open files hung after a pause

**Found by** a load with 240,000 open files. After a pause of 3 s the mount answered nothing for over 70 s, and its daemon passed 11 GB.

**Cause.** Each renewal after a lapse of the read lease started a task for every open file, and each rejoining two more futures, with no limit and no regard for those still running. All asked for leases at once.
They filled the runtime, so that the mount was suspended again, which began another wave. The watch on the read lease also listed every open file five times a second.

**Fix.** Those events only ask for a sweep. One task makes it, 256 files at a time, those with pages first, and starts nothing while the mount is out of touch. A file that takes over 300 ms is left to its own task, so that
stalled programs hold up no other file, and a file never has two such tasks. The watch looks only at files that have had pages. No more than 256 logs are committed at once.

A plain limit on tasks was rejected, since one user's stalled writes could take every place.

**Test.** `many-open-files-swamp-a-resumed-mount`. With 60,000 files and two suspensions, the daemon grew from 341 MB to 3,056 before the fix.

With 240,000 files and four pauses it now went from 1,304 MB to 1,339, and its longest call took 3.4 s, of which 3 were the pause (one run, on a busy machine).
