# An unbound UDP socket got a datagram that was meant for another machine

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** A socket received what another member had sent to the same port elsewhere.

**Cause.** Every address is local in a run. Only `bind` gave a socket the filter that drops such datagrams.

**Fix.** A first send gives it too.

**Cost.** That send attaches a filter.

**Test.** `unbound-udp-socket-gets-another-machines-datagram`.
