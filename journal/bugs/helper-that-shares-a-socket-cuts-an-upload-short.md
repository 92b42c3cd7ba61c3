# A helper that shared a socket cut an upload short

**Found by** a tester of the fixes to commands and runs.

**How it showed.** A container's run exits with 0 while the server gets 3% of an upload, if a left-behind helper has inherited the socket.

**Cause.** [The first fix](program-left-behind-cuts-a-finished-upload-short.md) waited only for streams that had been finished.

**Fix.** For any other, the status waits until the peer's kernel has confirmed all that had been written by the command's end.

**Cost.** None.

**Test.** `helper-that-shares-a-socket-cuts-an-upload-short`.
