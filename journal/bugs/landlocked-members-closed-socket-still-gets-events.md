# A sandboxed member's closed socket still got events

**Found by** a tester of the fixes. [The fix for Landlock](keeper-binds-a-port-that-landlock-forbids.md) caused it.

**How it showed.** With any Landlock rules, epoll reported a socket that had been bound and closed. `bind` also cleared the socket's own range of ports, and `ulimit -m unlimited` failed.

**Cause.** The keeper watched the member's own `bind` through a copy of the socket, and then cleared the range by which it had steered. The mark was on a limit that is usually infinite.

**Fix.** The copy is closed before the call goes ahead, and the keeper watches by `sock_diag`. A twin takes the member's range, which is then put back. The mark is on `ulimit -q`.

Our first version waited 10 s for a caller that had closed the socket and was in its next call with a signal pending, since that sleep looks like a wait for a lock.
We found that by running the cases about ports inside a sandbox. A closed socket now ends the wait, and so does such a sleep after 250 ms.

**Cost.** A sandboxed socket that asked for any port, and had no range, shows that port as its `IP_LOCAL_PORT_RANGE`. If it had a range, or was refused, the keeper holds a copy for a moment.

**Test.** `landlocked-members-closed-socket-still-gets-events`.
