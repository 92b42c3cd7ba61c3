# A member that had dropped root dialled as root

**Found by** a tester of the clients.

**How it showed.** In root's run, a member that has become an ordinary user connects as root, past a firewall's per-user rule.

**Cause.** Every socket on the host was made as the run's one user.

**Fix.** Each is made as the owner of the member's socket. That is noted at the member's call, since a UDP socket may be closed before its datagram is seen, and `sock_diag` has no group.

**Cost.** An `fstat` for each such call.

**Test.** `member-that-drops-root-dials-as-root`.
