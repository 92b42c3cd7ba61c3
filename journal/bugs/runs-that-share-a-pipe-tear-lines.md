# Runs that shared a pipe tore each other's lines

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** Under `xargs -P`, lines that were each one `write` came out garbled.

**Cause.** The keeper wrote all that one read had gathered in one call, which the kernel keeps whole only up to `PIPE_BUF` bytes.

**Fix.** The keeper takes a member's pipe a page at a time, and writes each page in one call. No short write spans two pages. A pipe in packet mode would have done too, but it holds only 16 writes. Pages that are larger than 4 KiB are not covered by `PIPE_BUF`, and were not tried.

**Cost.** Three system calls for each 4 KiB of output that does not go to a file.

**Test.** `runs-that-share-a-pipe-tear-lines`.
