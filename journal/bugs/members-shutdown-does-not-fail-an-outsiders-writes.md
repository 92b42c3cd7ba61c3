# A member's `shutdown` did not fail an outsider's writes

**Found by** a tester who followed up the fixers' leads.

**How it showed.** A member of a run calls `shutdown(SHUT_RD)` on a Unix socket. Its outside peer's writes go on succeeding for seconds, where each should give `EPIPE`.

**Cause.** The relay passed that on only inward.

**Fix.** It shuts the outer socket for reading, after passing the gate.

**Cost.** None.

**Test.** `members-shutdown-does-not-fail-an-outsiders-writes`.
