# After a rejoin, a program reads a file on which it has lost its lock

**Found by** a tester of the core.

**How it showed.** A program held a shared `flock`, and its mount, which had `--rejoin`, was paused for 2 s. Another mount took the lock exclusively, and synced half of an update. The program opened the file again, and read that half.

**Cause.** `Reads::plan` (`fs/src/read.rs`) looks for lost locks only if the mount has lapsed since that descriptor was opened. After a rejoin, that is not so for a new one.

**Fix.** Every read looks for them, as every open for writing does. To refuse the holder alone would not do, since the kernel would give it the pages that others had read.

**Cost.** After a rejoin, as before it, nobody on that mount can read the file until the lock is given up.

**Test.** `rejoined-program-reads-under-a-lost-lock`.

**Attacked.** Under a lost `fcntl` lock, `cat`, `cp`, a direct read and a new mapping were all refused, and another file could be read. All worked again once the holder had been killed.
