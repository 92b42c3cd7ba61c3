# A datagram between two members came twice

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** 75 of 40,000 datagrams came again, to the next server on the port.

**Cause.** The keeper asked whether a datagram had a receiver inside only when it read its copy. If that socket had closed by then, the copy went outside, and came back in by the port's twin.

**Fix.** The keeper remembers each socket that has bound or sent until it has seen it closed and has then emptied the taps.

**Cost.** One more question to the kernel for each `sendto` between members.

**Test.** `datagram-within-a-run-comes-twice`.
