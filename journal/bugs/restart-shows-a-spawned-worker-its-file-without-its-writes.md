# A restart shows a spawned worker its file without its program's writes

**Found by** a developer, as a limit of [the design](../programs-that-outlive-their-writes.md). It is still open.

**How it showed.** A server extended a file, and a worker that it had started with `exec` read the new bytes. After the daemon was killed, the worker read the file without them, and got no error.

**Cause.** Only the processes that are forked from the writer's own `exec` count as its program. Any other is shown the last commit.

**Fix.** None was tried. Those that have read the lost bytes could count too, though that would miss one that has only been told of them.

**Test.** `restart-shows-a-spawned-worker-its-file-without-its-writes`, which holds without the kill.
