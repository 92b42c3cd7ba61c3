# A freed port told outsiders of a close that could be lost

**Found by** a tester of the fixes to runs.

**How it showed.** In an outage, a job closed its output and then the bound socket that was its lock. An outsider got the port at once.

**Cause.** The reservations that `bound-port-is-not-the-hosts` brought were freed whenever a socket closed, and after barriers that had begun before the close.

**Fix.** Unused reservations are marked before each barrier, and only those are freed after it. A closed socket makes the keeper pass the gate.

**Cost.** A member that closes a bound socket and binds its port again waits for a barrier, as a server that restarts does.

**Test.** `freed-port-tells-outsiders-of-a-lost-close`.
