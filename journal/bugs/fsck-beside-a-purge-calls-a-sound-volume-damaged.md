# An fsck beside a purge called a sound volume damaged

**Found by** a tester of the fixes.

**How it showed.** `tarn fsck --data` reported damage if a purge ended while it read.

**Cause.** It took [a purge's plug](late-put-brings-a-purged-secret-back.md) for a pack that was cut short, and only a missing one makes it start again.

**Fix.** It takes an empty object for a missing one, as the reader does.

**What is left.** An fsck, or an export with read-only keys, of f13bc70f that overlaps a purge still reports damage. Running it again succeeds.

**Test.** `fsck-beside-a-purge-calls-a-sound-volume-damaged`.
