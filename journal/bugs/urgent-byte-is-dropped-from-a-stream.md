# An urgent byte vanished on its way into or out of a run

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** FTP's `ABOR` arrived without its last byte.

**Cause.** The keeper read without `SO_OOBINLINE`, so the kernel skipped that byte.

**Fix.** The keeper reads it in line, by itself, and sends it on as urgent.

**Cost.** Two more system calls for each piece that is read from a socket.

**Test.** `urgent-byte-is-dropped-from-a-stream`. `tcp.rs` in the gate's tests checks that it stays urgent in each direction.
