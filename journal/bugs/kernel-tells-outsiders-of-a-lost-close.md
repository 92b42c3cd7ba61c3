# The kernel told outsiders of a close that a crash then took back

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** An outsider on the run's mount learnt of a close by a store to a shared page, by `FIONREAD` on a log, or by dnotify. A crash then lost that close.

**Cause.** None of the three sends a request. A member's change waited only if the outsider had the file mapped, or watched it with inotify.

**Fix.** A member's change waits for the run's closes whenever an outsider has that file open, and any call that dnotify reports waits if an outsider has the directory open. Every close waits while both sides have open a file whose pages could be stored to.

By reasoning, two ways remain: a member's mapping of a descriptor that it inherited, and a size that a member's `stat` brings in from a run on another mount.

**Cost.** A run is no quicker than a program outside where an outsider has its files or their directory open. That includes a log on the volume to which the caller has redirected the run's output.

**Test.** `kernel-tells-outsiders-of-a-lost-close`. `deferred_closes/outsiders.rs` adds a mapping that is made after the close, and dnotify of a write.
