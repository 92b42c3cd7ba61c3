# The last release's steward lets a rename publish a lost file

**Found by** a tester of the core.

**How it showed.** While a daemon of f13bc70f is the steward, one mount of this release loses writes. Another's rename then replaces a saved file with the empty one.

**Cause.** The register of unsaved writes goes through the steward, and that release's keeps none. Any failover during a rolling upgrade can make it the steward.

**Fix.** A welcome says whether its steward keeps the register. If not, a mount that knows of a loss takes over, and an heir does so before it joins. It waits while any writer is suspended, since only the old steward can tell whether that one may resume.
Its fourth and later claims come ever more seldom, in case it cannot keep the office.

**Not chosen.** To take over at once, loss or none, would also cover a stalled writer. But each new mount would then disturb a healthy volume, and could lapse a mount that is slow to join. To store losses with their files would need a new level.

**Cost.** One change of steward. Until it, and while a writer is only stalled, other mounts still hear of nothing.

**Test.** `last-releases-steward-lets-a-rename-publish-a-lost-file`.

It needs a build of f13bc70f, so only `scripts/test-long.sh open` runs it, and CI has no test of this.

**How it ended.** [No volume is shared with that release any more](../level-2.md), so the case has gone.
