# A mount on an overloaded machine failed, and advised checking the firewall

**Found by** a measurement of e47d27c6 on 25 machines, at three times their packed load. Two mounts on one swamped worker said that their steward was "alive, but cannot be reached".

**Cause.** A newcomer gave each call 1.6 s, with its TLS handshake, and then began again. It gave up once the steward had been seen renewing the head for 4 s. Both were times by the clock.
A running mount [makes an allowance](starved-mounts-fail-writes.md) when it is starved, but learns of that from its heartbeats, and a newcomer has none. Nor did anything allow for a starved steward.
The measurement's logs were not kept, so this is the way to that message that reading found, and that a slow handshake reproduces. Up to 48 busy loops beside a newcomer at the lowest priority only made it take 100 s.

**Fix.** A mount that is starting counts a call's time in steps of 100 ms, so that a wait for a processor counts as one step. If the steward's machine takes a plain connection, the call gets 10 s more.
And the mount blames the network only once a call to that steward has run its course.

**Cost.** An address that takes connections and never answers is reported after 10 s, and not 4. One that refuses or drops them is reported as soon as before.

**Test.** `busy-machine-is-taken-for-a-firewall`.
