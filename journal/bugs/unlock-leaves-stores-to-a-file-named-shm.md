# An unlock left the stores to a file named `-shm` unsaved

**Found by** the developer who listed [the daemon's guesses](../guesses-about-programs.md), by reading.

**How it showed.** A program locked such a file, stored to a mapping of it, and unlocked. The next holder, on another mount, read the old bytes.

**Cause.** The end of a lock skipped the write-back for any file with that suffix, which it took for SQLite's shared memory.

**Fix.** Only the locks on SQLite's own bytes of such a file skip it.

**Cost.** None for SQLite.

**Test.** `unlock-leaves-stores-to-a-file-named-shm`.
