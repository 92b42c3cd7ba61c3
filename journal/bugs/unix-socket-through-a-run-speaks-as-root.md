# A Unix socket through a run spoke as root

**Found by** a tester of the clients.

**How it showed.** A Unix server that goes by SO_PASSCRED sees an ordinary user's requests as root's, if either end is in a tarn run --user.

**Cause.** The keeper took on each end's ids only to connect, which sets `SO_PEERCRED`. The kernel stamps each message with its sender's own.

**Fix.** The relay sends with `SCM_CREDENTIALS`, giving the ids that each end had when the connection was made.

**Cost.** None.

**Test.** `unix-socket-through-a-run-speaks-as-root`.
