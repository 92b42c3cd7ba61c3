# An idle connection failed a run that had delivered all

**Found by** a tester of the fixes to commands and runs.

**How it showed.** A run exits with 125 though all arrives, if a peer pauses for 5 s and a left-behind helper has any idle connection.

**Cause.** After [a fix](program-left-behind-cuts-a-finished-upload-short.md), a peer could stall while members lived. The count of unfinished streams included theirs.

**Fix.** Only a stalled stream counts.

**Cost.** None.

**Test.** `idle-connection-fails-a-run-that-delivered-all`.
