# After a rejoin, a lock directory had two holders

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** A lone mount stalled just after a `mkdir`, and a newcomer made the same directory. The first program then overwrote what the second had saved.

**Cause.** `revive_if_allowed` (`coordination/src/mount/revival.rs`) ended every lapse of a mount with `--rejoin`, whatever that had lost.

**Fix.** A mount [rejoins by itself only if nothing is lost](../rejoining-only-without-loss.md). After losing a change that had returned, it waits for `tarn rejoin`, which lists the paths.

**Cost.** A mount whose last changes no steward can vouch for stays lapsed until an operator acts.

**Test.** `rejoin-gives-a-mkdir-lock-two-holders`.
