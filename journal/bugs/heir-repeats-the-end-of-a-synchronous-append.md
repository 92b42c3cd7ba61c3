# An heir had a program append most of a record again

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** A `write` of 64 MiB with `O_APPEND | O_DSYNC` returned 7 MiB when all of it was stored. The program appended the rest again.

**Cause.** Such a call is saved whole at its first piece, and only the daemon's memory said so. The heir refused the piece that was sent again.

**Fix.** The estate has each file's last such call, and an heir confirms its remaining pieces without writing them. A vigil does not fail them either.

**Cost.** While no heir can serve, such a piece waits with no deadline.

**Test.** `heir-repeats-the-end-of-a-synchronous-append`.

**A second window.** On four crowded cores the case still failed in 7 of 8 runs. The kernel fails a request with `EIO`, and does not send it again, if its reader is killed while a page of the buffer has yet to be faulted in. That was inferred, and not traced.
Once a mount with an estate has seen a large synchronous write, its readers touch their whole buffers before each read. The case then held in 21 of 21 runs on the same cores. That costs such a mount 1 MiB for each reader, and 512 stores for each request.
