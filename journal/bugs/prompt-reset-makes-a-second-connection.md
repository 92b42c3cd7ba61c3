# A prompt reset made a second connection

**Found by** `run-is-like-the-host`, whose seed 193 failed once.

**How it showed.** A member accepted a connection and reset it. Its outside peer heard nothing.

**Cause.** If the reset came before the keeper had read the outcome of its dial, the dial failed. Any failure was taken for a port in use, so the keeper dialled again, and joined the peer to a connection that nobody had asked for.

**Fix.** A reset is passed on to the peer.

**Cost.** None.

**Test.** `prompt-reset-makes-a-second-connection`.
