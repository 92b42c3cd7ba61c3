# A purge overlooked a pin that went as it ended

**Found by** a tester of the operator's tools.

**How it showed.** A snapshot was deleted while a purge checked what it had left. The purge reported no pin, and the secret was still stored.

**Cause.** The check excused objects by one listing of the pins, and the report counted another.

**Fix.** The report gives at least as many as the listing that excused them, and says to purge again once they have gone.

**Cost.** None.

**Test.** `purge-overlooks-a-pin-that-goes-as-it-ends`.
