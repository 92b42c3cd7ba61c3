# An outsider got the keeper's groups

**Found by** a tester of the clients.

**How it showed.** A Unix server in root's run is told by SO_PEERGROUPS that every outside client has root's supplementary groups.

**Cause.** The keeper made the member's end under the peer's user and group, but with its own supplementary groups.

**Fix.** It takes on the peer's, which `SO_PEERGROUPS` gives.

**Cost.** None.

**Test.** `outsider-gets-the-keepers-groups`.
