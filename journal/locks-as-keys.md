# Locks are ordinary keys

**Problem.** `flock` and `fcntl` locks must hold across mounts, survive a change of steward, be
freed when their holder dies, and show the next holder everything that the last one wrote.

**Options.** Weighed on paper; only the second was built.

1. *A lock table in the steward.* Needs its own messages, a queue of waiters, a reclaim phase after
   each change of steward, and a rule that ties an unlock to the holder's last commit.
2. *A key of the file that lists its locks*, changed by ordinary transactions.

**Choice.** The key. All four needs are then met by what exists. It moves with its lease. A mount
stores its batches before it joins a new steward, so the lock is there afterwards. An entry whose
writer has left the roster is void. And an unlock is a later record than the commit before it, so
whoever sees one has seen both. A lone SQLite takes and drops its locks in memory.

A waiter keeps a shared lease on the key and sleeps until that is recalled. It also tells the
steward whom it is waiting for, which gets a silent holder sealed.

**What it costs.** Locking is a change, so a mount that only reads under locks still makes about a
PUT a second. There is no deadlock detection. Locks on a directory never reach a FUSE daemon, so they
hold on one mount only.

**Fairness.** At first waiters simply raced for a freed lock, and the history checker saw one wait 20 s.
The mount that has just unlocked holds the lease, so its own waiters nearly always win. Two processes on
each of 12 mounts, each holding the lock for 20 ms, in two runs of 15 s on a busy machine:

| | locks taken | median wait | worst wait |
| --- | ---: | ---: | ---: |
| a race | 684, 685 | 0.02 s | 13.0, 13.2 s |
| younger waiters that have lost hold back for up to 20 ms | 729, 712 | 0.02 s | 15.5, 15.3 s |
| **a queue for those that have waited 250 ms** | 594, 595 | 0.55 s | 0.77, 0.74 s |

Holding back only left the lock to newcomers, and stayed a throwaway patch. The queue is more entries in
the same key, and only a hint. A waiter defers to one that could take the lock now, so it adds no
deadlock, and for 250 ms at most, so an interrupted or paused waiter needs no cleaning up. With three
waiters it costs 2% of the rate.
