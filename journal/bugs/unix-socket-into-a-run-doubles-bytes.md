# A Unix socket into a run doubled bytes

**Found by** a tester of the fixes to runs.

**How it showed.** A download of 4 MiB succeeded with some bytes twice.

**Cause.** Since 2c6310eb a relay leaves the last byte that it has copied in a Unix socket, to pass on a reset. After a full piece it went on with `splice`, which sent that byte again. The test of bulk data had buffers too small to fill a piece.

**Fix.** Nothing is spliced from an end that keeps its last byte.

**Cost.** Bulk data that enters a run over a Unix socket is copied. That was not measured.

**Test.** `unix-socket-into-a-run-doubles-bytes`. `network/unix.rs` sends 16 MiB in each direction.
