# A descriptor that was sent into or out of a run vanished

**Found by** the authors of the relay, who listed it as a known issue.

**How it showed.** `sendmsg` succeeded, and only its bytes arrived.

**Cause.** A relay cannot carry a descriptor, since what is written to it would not be held.

**Fix.** The keeper clears `SO_PASSRIGHTS` on both of its sockets, so the sender gets `EPERM`. It is still open before Linux 6.16, and for what an outsider sends before the relay has begun.

**Cost.** A program that could do without its descriptor now gets an error.

**Test.** `a_stream_to_the_outside_is_held_and_carries_no_descriptor`, which required the descriptor to be dropped, and now requires `EPERM` on each side.
