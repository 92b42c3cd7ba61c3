# After an upgrade, a reader went on from bytes that had been lost

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** It got half of the lost text and half of the old one, and no error.

**Cause.** A handle's record did not say that it had been shown changes that were not durable.

**Fix.** The record has that, and is renewed whenever it changes.

**Cost.** None.

**Test.** `upgrade-lets-a-reader-go-on-from-lost-bytes`.
