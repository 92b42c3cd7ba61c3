# A restart shows a spawned worker its file without its program's writes

**Found by** a developer, as a limit of [the design](../programs-that-outlive-their-writes.md).

**How it showed.** A server extended a file, and a worker that it had started with `exec` read the new bytes. After the daemon was killed, the worker read the file without them, and got no error.

**Cause.** Only the processes that are forked from the writer's own `exec` count as its program. Any other is shown the last commit.

**Fix.** Three more kinds of process are refused, each on evidence: one that has read the file's uncommitted writes, which is recorded in the estate before it is shown them;
one that maps the same shared memory as the writer's program; and an orphan whose stack begins where the writer's does. The first two are refused only while that program runs.

**Cost.** A reader such as `tail -f` gets `EIO` until the writer has ended or been told. A thread's first read of another's uncommitted writes reads one file in `/proc`.

**What is left.** [A process that has only been told of the writes](restart-shows-a-told-worker-its-file-without-its-writes.md).

**Test.** `restart-shows-a-spawned-worker-its-file-without-its-writes`, `restart-shows-a-sharer-of-memory-its-file-without-its-writes` and `restart-shows-an-orphan-its-file-without-its-writes`.
