# A run left its caller's socket set to reset

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** A script under inetd lost the end of a reply that it wrote after its run.

**Cause.** The relay sets `SO_LINGER` to 0, and cleared it only after a clean end. Unread input, or a command that did not start, left it set.

**Fix.** An inherited socket gets its options back unless the run has failed, and is not touched until the command has started. A linger of 0 is not put back, since another run may have set it.

**Cost.** None.

**Test.** `run-leaves-its-callers-socket-set-to-reset`.
