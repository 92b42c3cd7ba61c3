# The close after an fsync

**Problem.** A busy workspace's p99 was about 170 ms at every load that it kept up with, where one PUT in the shared lane has a p99 of 110.
The slowest operation was open, append, fsync, close. A close answers for its file's path, and a file does not know which directories are on that. So it waited for every new name of a directory that its mount had not yet stored.
A busy mount always has a `mkdir` among those, so the close waited for a second PUT.

| Option | Outcome |
| --- | --- |
| A close with nothing new since its fsync does not wait for paths | A prototype took the p99 from 159 to 107 ms. But it misses a directory that is moved between the two calls. |
| Remember in each handle which changes of paths its fsync covered | A `mkdir` between the two calls would still count, and that is the usual case. |
| **A `mkdir` is no change of paths** | Chosen. |

Whatever is in a new directory has come there by a later change: the file's own, or the move of a directory above it. The close waits for either, and batches become durable in order.
A path that enters the new directory and leaves it again by `..` is not counted as the file's.

A carried batch does not say which call made it. We thought of telling a `mkdir` by its three equal times, which a move in the same tick of the clock would fool. But a move always changes two names, so a directory's name that changes alone is exact.

**Gain**, rough, from one pair of runs on three shared cores (`tarn-bench busy --mounts 6 --load 0.2 --hashed-names --round-trip 2`): the p99 of open, append, fsync and close fell from 150 to 97 ms, and that of every operation from 121 to 89.

**What is left.** A close still waits for any move of a directory, and for any new symbolic link. The rule that lapses a mount which was carrying a lost directory still counts a `mkdir`, since a program may be sitting in it.

**Test.** `a_close_after_an_fsync_waits_for_a_directory_that_has_moved_but_not_for_a_new_one`, in the simulator.
