# One damaged reply lost a rollback's undo

**Found by** a tester of cleanup, at f13bc70f.

**How it showed.** With `--keep off`, one flipped bit in a reply made cleanup give up the archive that held the undo.

**Cause.** A thinning believed one reply, and took the archive of a history that is off for worthless.

**Fix.** An archive is read four times before it is given up. That the history is off is no reason to give it up while a fence is less than a day old.

**Test.** `one-damaged-reply-loses-a-rollbacks-undo`.
