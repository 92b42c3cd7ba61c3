# A watch is deaf if a new child receives it

**Found by** a tester of how files are written and read, in an attack on [the fix for descriptors in sockets](inotify-watch-that-is-received-late-is-deaf.md).

**How it showed.** A helper sent a watch and ended. The socket's holder then started a child, which received the watch 2 s later and heard nothing of other mounts.

**Cause.** Only a sweep notes a socket with descriptors in it. A new process is searched once, and only for watches.

**Fix.** While any of a user's processes is awaiting descriptors, and for one search more, that user's new processes have their sockets looked at too.

**Cost.** Meanwhile the descriptors of each new process are listed twice.

**Test.** `inotify-watch-that-a-child-receives-is-deaf`.

**Attacked.** The test fails at 7c05b019 and holds with the fix. The change was read, and no other scene was tried.
