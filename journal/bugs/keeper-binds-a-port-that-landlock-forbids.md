# The keeper binds a port that Landlock forbids

**Found by** a tester of the clients.

**How it showed.** In a run, a program whose sandbox forbade binding TCP ports bound one, and served the host's clients.

**Cause.** The keeper makes the call itself, so the kernel judges the keeper.

**Still open.** Two ways were thought through, and neither was built.

- *Reserve the host's port, and let the member's own call go ahead.* The keeper must take its stand-ins off that port during the call, and never hears when that has ended. Without that, a server whose client is already dialling gets `EADDRINUSE`.
- *Probe the call on a thread that has the member's rules.* The keeper could copy them at `landlock_restrict_self`, but nothing tells it which later processes have inherited them.

**Test.** `keeper-binds-a-port-that-landlock-forbids`, which is expected to fail.
