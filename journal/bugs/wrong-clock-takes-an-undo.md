# A wrong clock took a rollback's undo

**Found by** a tester of cleanup, by reading.

**How it showed.** A steward whose clock was a day ahead of the rollback's dropped the undo at once.

**Cause.** The day was counted by two machines' wall clocks.

**Fix.** The store must also say that the rollback's fence is a day old.

**Test.** `an_undo_stays_for_the_stores_day_whatever_the_clocks_and_the_limit`.
