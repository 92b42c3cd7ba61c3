# A run succeeded though its output file was not saved

**Found by** a tester of the clients.

**How it showed.** With its output redirected to another mount, a run exited with 0 after that mount had lost the writes.
And if a program stayed behind with that output, the file was still empty on other mounts when the run had exited.

**Cause.** The command closes only a pipe. The keeper heeded the errors of its writes to the real file, but closed it only after the last member, and ignored the result.

**Fix.** When the command ends, and when the stream does, the keeper closes a copy of a file that it has written to since. An error gives the status 125.

**Cost.** A run's end waits for that close.

**Tests.** `run-succeeds-though-its-output-file-failed-to-close` and `run-exits-with-its-output-file-unsaved`.
