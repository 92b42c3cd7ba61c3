# After a rejoin, a build saved its stamp beside an old output

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** A freeze of 40 s took back a deferred close in a rebuildable directory. The build went on, and no call failed.

**Cause.** `revive_if_allowed` (`coordination/src/mount/revival.rs`) ended every lapse of a mount with `--rejoin`, whatever that had lost.

**Fix.** A mount [rejoins by itself only if nothing is lost](../rejoining-only-without-loss.md). After losing a change that had returned, it waits for `tarn rejoin`, which lists the paths.

**Cost.** A mount whose last changes no steward can vouch for stays lapsed until an operator acts.

**Test.** `rejoin-drops-a-deferred-close-and-keeps-its-stamp`.
