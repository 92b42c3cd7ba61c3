# Mappings go on showing old bytes once their daemon has ended

**How it showed.** After SIGTERM or SIGKILL, a mapping and `sendfile` gave a file's old bytes though another mount had rewritten and closed it. A `read` gave `ENOTCONN`.

**Cause.** Only a notification can [take a mapped page away](stale-pages-after-stall.md), that needs the connection, and the kernel keeps the pages when the connection ends.

**Not fixed, and not yet tried.** A daemon that is terminated could refuse all further pages and then revoke. One that is killed would need a sentinel that keeps the connection open, knows
which files are open, and fails the requests that have pages locked. Ours is a line of shell whose purpose is to end the connection at once.

**What a fix would cost.** Every program with a shared library on the mount would get `SIGBUS` as soon as the daemon ended, even for an upgrade, and before it could report `ENOTCONN` or save its work elsewhere.
Now it runs on until it touches a page that is not cached.

**Test.** `stale-pages-after-daemon-ends` is expected to fail.
