# Retries keep 128 lost mounts listed

**Found by** a tester of the promises, who tried 1 and 121 together.

**How it showed.** A volume had its full 128 mounts, and all their machines were cut off and lost. For the 140 s that they were tried, five `tarn mount` and a `tarn gc` each failed after 25 s with `earlier mounts could not be recovered`.
A mount with read-only keys and an export worked. After 75 s with no try, a mount took 2 s and nothing was lost. With 127 lost mounts the first try takes 8 s, as it does if the 128 machines are still there to refuse connections.

**Cause.** A newcomer with no seat becomes the steward all the same, and suspends the lost mounts. It would give them up after 30 s of its own time, but stops at `MOUNT_DEADLINE`, which is 25 s.
The next one would give them up at once if the head had stood for 30 s, but each try rewrites the head. The unit in `packaging/` tries again after 2 s, and so would never succeed.

**Fix.** A newcomer that has become the steward without a seat waits for one more lease, which is as long as it gives the others.

**Cost.** Such a mount takes about 40 s, and 55 s to fail.

**Test.** `retries-keep-128-lost-mounts-listed`. Now that there are 1,024 seats, only the simulator's `a_volume_can_be_mounted_though_every_seat_is_a_vanished_mounts` fills them.

**Attacked.** The case fails on 9335c3d8 and holds at 9616c64b. Four newcomers that retried side by side all mounted, within 40 s each. With 128 living mounts and a paused steward, a newcomer was refused after 25 s, and no write waited for over 2 s.
