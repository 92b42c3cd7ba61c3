# After a rejoin, a program reads a file on which it has lost its lock

**Found by** a tester of the core.

**How it showed.** A program held a shared `flock`, and its mount, which had `--rejoin`, was paused for 2 s. Another mount took the lock exclusively, and synced half of an update. The program opened the file again, and read that half.

**Cause.** `Reads::plan` (`fs/src/read.rs`) looks for lost locks only if the mount has lapsed since that descriptor was opened. After a rejoin, that is not so for a new one.

**Test.** `rejoined-program-reads-under-a-lost-lock`. Without `--rejoin`, the read gives `EIO`.
