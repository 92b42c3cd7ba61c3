# A port that a member had bound was not the host's

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** A rival took a port between a member's `bind` and its `listen`, and a connection from a bound socket came from another port.

**Cause.** The keeper only tried the port on the host, and always dialled from any port.

**Fix.** It keeps the port until the member listens, dials or closes. Such ports are freed after each barrier, before anything passes, so a member that has only tried one can name it to an outsider. Before Linux 6.8, which does not list bound sockets, a port is freed too early.

**Cost.** While a port is so reserved, each barrier lists the run's bound sockets.

**Test.** `bound-port-is-not-the-hosts`. `tcp.rs` in the gate's tests covers the port that was only tried.
