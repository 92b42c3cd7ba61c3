# An heir had a program append most of a record again

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** A `write` of 64 MiB with `O_APPEND | O_DSYNC` returned 7 MiB when all of it was stored. The program appended the rest again.

**Cause.** Such a call is saved whole at its first piece, and only the daemon's memory said so. The heir refused the piece that was sent again.

**Fix.** The estate has each file's last such call, and an heir confirms its remaining pieces without writing them. A vigil does not fail them either.

**Cost.** While no heir can serve, such a piece waits with no deadline.

**Test.** `heir-repeats-the-end-of-a-synchronous-append`.
