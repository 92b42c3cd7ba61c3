# Reconnecting from a fixed port gave "No route to host"

**Found by** a tester of the fixes to runs.

**How it showed.** A client aborted its connection, closed a file, and could not connect again from the same port.

**Cause.** Since the fix of `bound-port-is-not-the-hosts`, the keeper dials from the member's own port. The last connection's relay was still at the gate, and had the same addresses on the host.

**Fix.** The dial waits for that relay's end, and then passes the gate.

**Cost.** Such a `connect` waits for as long as the last connection has something to deliver.

**Test.** `reconnecting-from-a-fixed-port-gives-no-route`.
