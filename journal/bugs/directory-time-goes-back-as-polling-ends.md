# A directory's time and link count went back as a mount joined a steward

**Found by** the simulator, with seed 2027129656 and `--sleepy` at f13bc70f.

**How it showed.** A read-only mount that had been polling showed the root's time from before a change that had been confirmed 4 s earlier.
On real mounts, the link count went from 4 back to 3 too, in each of four runs.

**Cause.** A `stat` of a directory has two steps: it takes the lease on the names, which brings the tallies, and then it reads them, which needs no such lease.
That assumed that a view never goes back. But a view starts again at a join, from what the steward knows. In the seed, the first step was answered from the lanes at 15.7 s.
The mount then joined a new steward, which did not yet know that the change was durable, and the second step read an older tally at 16.1 s.

**Fix.** The view counts its fresh starts, and the adapter repeats both steps if there has been one since the first began.

| Attempt | Outcome |
| --- | --- |
| Take the lease and read in one transaction, as the table and the bulk `stat` do | Not built. The mirror makes the read, and must go on making it without the lease for checks of permissions. |
| Only repeat | The case held, but `a_read_only_mount_does_not_wait_for_a_successor_whose_store_crawls` failed with a `stat` of 17 s. Each transaction of a read-only mount waits for what it carries to be stored, and two waited in turn. |
| **Also look whether the lease is held without a transaction** | Chosen. A lease that turns out to be forfeited brings a fresh start, and so a repeat. |

**Cost.** A `stat` of a directory that spans a join, a waking or a look that finds new batches is made again.

**Test.** `directory-time-goes-back-as-polling-ends`, and the simulator's `a_directorys_time_does_not_go_back_as_polling_ends`. Both fail at f13bc70f.

**Changed test.** The simulator's client imitates the adapter's steps for a `stat`, and now imitates the new ones. No judge, limit or seed has changed.
