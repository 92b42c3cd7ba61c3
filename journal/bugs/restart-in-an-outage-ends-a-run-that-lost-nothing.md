# A restart in an outage ended a run that had lost nothing

**Found by** an independent hunt through e47d27c6.

**How it showed.** An idle run ended with 125.

**Cause.** An heir with no store gave a deadline to the keeper's waits, which have none under a daemon.

**Fix.** A vigil gives those requests no deadline.

**Test.** `restart-in-an-outage-ends-a-run-that-lost-nothing`.
