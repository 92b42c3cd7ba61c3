# After a rejoin, `rm -r` destroyed a file that had been moved away

**Found by** a tester of the core, at f13bc70f.

**How it showed.** A lapse took back the rename in `mv work/result . && rm -r work`, and the script went on.

**Cause.** `revive_if_allowed` (`coordination/src/mount/revival.rs`) ended every lapse of a mount with `--rejoin`, whatever that had lost.

**Fix.** A mount [rejoins by itself only if nothing is lost](../rejoining-only-without-loss.md). After losing a change that had returned, it waits for `tarn rejoin`, which lists the paths.

**Cost.** A mount whose last changes no steward can vouch for stays lapsed until an operator acts.

**Test.** `rejoin-drops-a-move-and-keeps-the-removal-after-it`, and `a_lost_rename_needs_the_command_and_no_fsync_vouches_for_it`.
