# A repeated `chdir` leaves a descriptor's path behind (open)

**Found by** a developer, while writing [the one record of second tries](../second-tries.md).

**How it shows.** A loop enters a directory that another mount keeps moving back into a watched parent. For up to 2 s after a `chdir` that was right, the next ones leave those who hold that directory at its old path. It showed in 4 runs of 4.

**Cause.** A `chdir` ends at a directory's GETATTR, like any step of a path. So the next call with the same registers and path passes for its second try, and keeps a stand-in.

**Fix.** None was built. Ending the record sooner would turn a slow second try back again, and its program would get `ESTALE`.

**Test.** `repeated-chdir-leaves-a-descriptors-path-behind`.
