# A closed Unix listener seemed to accept a member's connection

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** A `connect` succeeded after the listener's `close`, if an earlier client was still connected.

**Cause.** sock_diag lists accepted sockets under their listener's file, and the keeper pruned only the first that it found.

**Fix.** It prunes them all.

**Cost.** None.

**Test.** `closed-unix-listener-takes-a-members-request`.
