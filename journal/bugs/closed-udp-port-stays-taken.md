# A closed UDP address stayed taken

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** A server could not bind its IPv4 address again while its IPv6 socket was open.

**Cause.** Twins were pruned by their port alone.

**Fix.** Each twin is judged by its own address.

**Cost.** None.

**Test.** `closed-udp-port-stays-taken`.
