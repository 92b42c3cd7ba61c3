# A lapsed mount's fsync of a reclaimed file gives `ESTALE`

**Found by** the simulator's long run, with a fast log.

**How it showed.** A mount lapsed with a file open, which another then removed. Its `fsync` gave `ESTALE`, where the manual says `EIO`.

**Cause.** A lapsed mount's open files are not spared, and the fsync read the file's version before it looked at the lease.

**Fix.** If that step fails, a lapse is reported first.

**Test.** The simulator's `a_lapsed_mounts_fsync_of_a_reclaimed_file_gives_eio`.
