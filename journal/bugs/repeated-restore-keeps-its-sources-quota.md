# A repeated restore kept its source's quota

**Found by** a tester of upgrades and connectors.

**How it showed.** If the CSI driver is restarted while it restores a snapshot to a smaller claim, the repeat succeeds with the source's larger quota.

**Cause.** A fork gets its quota in a second step, and the repeat accepted any that was large enough.

**Fix.** The repeat sets the chosen quota on a fork that has a smaller one, or still its source's, unless its files would not fit. A fork of `URL@TIME` is now known for the same request too. Giving a fork its quota before it is complete was not tried: the quota is a key of the index, which a fork inherits unread.

**Cost.** None. A first version resized any fork, and a reviewer saw that it would shrink one that had been expanded. If the source's quota changes between the two calls, the fork still keeps the old one.

**Test.** `repeated-restore-keeps-its-sources-quota`.
