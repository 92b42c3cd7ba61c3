# SIGTERM reset a reply that was already sent

**Found by** a tester of the fixes to runs.

**How it showed.** A server sent 1 MiB, closed, and ended on SIGTERM. A client that read 100 kB a second was reset after 5 s, and the status was 125.

**Cause.** Since 4c5215c2 a relay waits until its peer has confirmed all. The front took that for a wait for the store, and killed the keeper, whose socket was set to reset.

**Fix.** While barriers pass and only peers are waited for, the keeper says so twice a second, and the front's 5 s begin again. A signal that comes over 5 s after the command's end still ends the wait. A stream that is whole in the kernel is no longer reset by that.

**Cost.** A run that was told to stop lasts for as long as a peer goes on reading what it was sent.

**Test.** `sigterm-resets-a-reply-that-was-already-sent`.
