# A restart gave a moved directory's lock two holders

**Found by** a developer who was mending upgrades.

**How it showed.** After the kill of a daemon with `--restart`, a second program got the `flock` of a directory that another mount had moved.

**Cause.** A thread of the daemon held the guard on the directory's second node, so the kill freed it before any heir could take it. The heir also took the node with the oldest handle for the one that programs can lock, though that may be the guarded one.

**Fix.** A guard's descriptor waits in a socket, which is part of the bequest (`linux/src/own_calls/shelf.rs`). The heir takes the guards over, and counts the unguarded node as the first. A process for each guard was rejected, since it would have to learn of the mount's end without holding the connection.
An upgrade still waits for the guards to end, since its heir may be of a release that knows no such socket.

**Cost.** Two descriptors for each daemon. A guard no longer takes a thread, but without root it counts against its user's limit on descriptors in sockets.

**Test.** `restart-gives-a-moved-directorys-lock-two-holders`, and the test in `shelf.rs`.
