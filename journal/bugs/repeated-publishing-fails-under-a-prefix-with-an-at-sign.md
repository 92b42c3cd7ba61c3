# Repeated publishing failed under a prefix with an @

**Found by** an independent hunt through e47d27c6.

**How it showed.** The second call gave `ALREADY_EXISTS`.

**Cause.** Any URL with an `@` was taken for a snapshot's, whose mount would be read-only.

**Fix.** Only an `@` in its last part counts.

**Test.** `connectors/repeated-publishing-fails-under-a-prefix-with-an-at-sign`.
