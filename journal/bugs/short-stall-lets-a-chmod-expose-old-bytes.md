# A short stall let a chmod expose old bytes

**Found by** a tester of the fixes to losses and heirs.

**How it showed.** A program has overwritten a private file's secret, and its mount stalls for 2 s. Another mount's `chmod 644` then succeeds, and anybody can read the secret. Its rename likewise publishes an empty file, and its fsync saves nothing.

**Cause.** A recall only takes the token's lease, which it also gets when the holder is suspended with its writes still staged.

**Fix.** These calls wait for a suspended mount that [the register of unsaved writes](../register-of-unsaved-writes.md) lists for their file.

**Cost.** They can wait for as long as for that mount's locks, which is 30 s.

**Test.** `short-stall-lets-a-chmod-expose-old-bytes`.
