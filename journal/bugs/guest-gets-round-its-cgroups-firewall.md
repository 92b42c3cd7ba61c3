# A guest got round its cgroup's firewall

**Found by** a reading of the code.

**How it showed.** On the host, the sockets of a command that had joined a run were in the first keeper's cgroup.

**Cause.** A socket belongs to the cgroup of whoever makes it, and the first keeper made every stand-in.

**Fix.** A guest in another cgroup asks for a link as it arrives, over which the first keeper has it make each stand-in. That costs a round trip for each connection or port, and only for such a guest.
Refusing it would have ended `--join` under systemd, where each login has a cgroup. Having root's keeper fork into the cgroup would not work for a rootless run. A keeper of 0.2.0 gives none, and keeps the leak. The first version sent the link unasked, and a tester found that it could then not join such a run at all.
A member that moves to another cgroup inside the run is still judged by its keeper's.

**Test.** `guest-gets-round-its-cgroups-firewall`.
