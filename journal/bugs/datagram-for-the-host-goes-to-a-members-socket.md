# A datagram for the host went to a member's socket

**Found by** a tester of the clients.

**How it showed.** A member's question to a server on an ephemeral port of the host went to an unrelated client in the run, or back to its sender.

**Cause.** A UDP socket that sent or connected with no `bind` got a port that was free in the run alone.

**Fix.** It is now bound like any other, with a twin on the host. The keeper had also made that implicit `bind` for a member whose Landlock rules forbade it.
Such a member [now makes its own](keeper-binds-a-port-that-landlock-forbids.md).

**Cost.** Each UDP client holds a port of the host until a barrier after its close, even if it speaks only within the run. No barrier passes in an outage,
so beyond 2,048 ports a client's is only checked to be free, and is held from its first datagram to the outside.

**Tests.** `datagram-for-the-host-goes-to-a-members-socket`, and the unbound sockets of `landlock-rules-hold-in-a-run`.
