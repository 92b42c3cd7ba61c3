# An interrupted `connect` never connected

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** Under a quick timer, 51 of 10,000 of Python's `connect` calls returned with the socket unconnected.

**Cause.** A signal can fail a call before the keeper has taken it. Python then takes the connection to be under way, and the library repeated only calls that never wait.

**Fix.** The library also repeats it if a TCP socket has not begun to dial, or if a Unix server has room. Programs without the library still have [the general bug](../run-network.md#can-calls-that-never-wait-go-unstopped).

**Cost.** None.

**Test.** `interrupted-connect-never-connects`.
