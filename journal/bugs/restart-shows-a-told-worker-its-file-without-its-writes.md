# A restart shows a told worker its file without its server's writes

**Found by** a developer, as what [an earlier fix](restart-shows-a-spawned-worker-its-file-without-its-writes.md) leaves. It is still open.

**How it shows.** A server extends a file, its daemon is killed, and it then tells a worker through a pipe to read the file. The worker gets the last commit, and no error.

**Cause.** That worker was started with `exec`, shares no memory with the server, and has not read the writes. The daemon cannot tell it from any other program.

**Fix.** None. [The design](../programs-that-outlive-their-writes.md) has the options.

**Test.** `restart-shows-a-told-worker-its-file-without-its-writes`, which holds without the kill.
