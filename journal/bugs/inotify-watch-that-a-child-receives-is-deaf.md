# A watch is deaf if a new child receives it

**Found by** a tester of how files are written and read, in an attack on [the fix for descriptors in sockets](inotify-watch-that-is-received-late-is-deaf.md).

**How it showed.** A helper sent a watch and ended. The socket's holder then started a child, which received the watch 2 s later and heard nothing of other mounts.

**Cause.** Only a sweep notes a socket with descriptors in it. A new process is searched once, and only for watches.

**Test.** `inotify-watch-that-a-child-receives-is-deaf`, which is expected to fail.
