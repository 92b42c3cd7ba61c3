# A server in a run lost the connection that it had just accepted

**Seen.** Once in about 3,000 of the checker's runs, on an overloaded machine, a program that had accepted a connection and closed its listener got
`EPIPE`, and its client an empty stream. That build had an unrelated deliberate bug, which made it tempting to look no further.

**Cause.** The task that serves a listener's outside twin also dialled each connection inside. The member can accept that connection and close its
listener before the task has been woken. Closing the twin aborted the task, and with it both sockets.

**Fix.** Each dial is a task of its own, which the twin's task awaits, so connections keep their order. Eight such servers on two cores met the bug
within 2, 4 and 11 s before (`closing-a-listener-drops-what-it-accepted`).
