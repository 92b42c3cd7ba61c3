# A reserved port ignored an option that was set after `bind`

**Found by** a tester of the fixes to runs.

**How it showed.** A server got `EADDRINUSE` for a port that its own program had reserved for it.

**Cause.** Since the fix of `bound-port-is-not-the-hosts`, a twin keeps the port, with the options that the member's socket had at its `bind`. It barred the next twin.

**Fix.** If the host refuses a port, the run's reservations on it get the new socket's options for sharing, and the keeper tries again. The run's kernel then judges between the members, and a refusal takes the options back. The keeper does not see `setsockopt`, so by the code an outsider is still refused such a port.

**Cost.** A refused `bind` is tried twice.

**Test.** `reserved-port-ignores-an-option-set-after-bind`.
