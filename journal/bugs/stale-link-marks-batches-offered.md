# A link that had been given up could mark batches as offered

**Found by** the first hunt, at ae38934.

**How it showed.** Found by reading, and never seen. The mount would later have given up keys without offering the batches that had written them.

**Cause.** Building a join marks batches as offered. Giving a link up aborts its task, but a task that is running goes on to its next wait.
If its thread stalled just before it took the mount's lock, it could build its join after the next link had been welcomed.

**Fix.** No join is built for a link that has been given up. That is checked under the same lock.

**Cost.** None.

**Test.** None. It takes a thread that stalls between two instructions for a whole join. The simulator switches tasks only where they wait, and a case cannot aim at that.

**Attacked.** In a trial build of the simulator, links that were given up ran on, and one in three stalled for seconds before it built its join. Without the check 9 of 1,000 seeds failed, with wrong answers and
unreachable inodes. With it, none did.
