# A killed run had a passed listener cut later replies

**Found by** an independent tester of the fix for killed runs.

**How it showed.** Every later connection to that port was reset at its close.

**Cause.** The fix for a killed guest's uploads set every socket of a member to reset, and a listener passes that on.

**Fix.** Only connected sockets of another network than the caller's are set so.

**Test.** `killed-run-has-a-passed-listener-cut-later-replies`.
