# A member's reset did not reach a peer that had already had its end of file

**Found by** `run-is-like-the-host`, in 15 of its first 200 TCP dialogues.

**How it showed.** A peer that wrote to a member's closed socket got no reset, so its next write succeeded too.

**Cause.** Once a member had ended its output, the relay took any hang-up for a clean close.

**Fix.** It passes the reset on, once the peer has confirmed every byte. If some are still unsent it closes cleanly, since on the host the member might not have ended yet.

**Cost.** None.

**Test.** `run-is-like-the-host`.
