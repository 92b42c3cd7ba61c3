# A UDP reply was dropped if a member had the client's port

**Found by** a tester of the fixes to runs.

**How it showed.** A forwarder with 700 sockets never answered some of its 700 local clients.

**Cause.** The fix of `datagram-within-a-run-comes-twice` took every sender for the receiver of all that was sent to its address. But the run's kernel picks ports without regard to the host's, and a connected socket hears only its peer.

**Fix.** When a sender is first seen, or has a new peer, the keeper asks whether it is connected. If so, it counts only for that peer's datagrams. By the code, an unconnected socket with such a port still gets the reply itself, as it did at f13bc70f.

**Cost.** Up to two questions to the kernel for each new sender.

**Test.** `udp-reply-is-dropped-if-a-member-has-the-clients-port`.
