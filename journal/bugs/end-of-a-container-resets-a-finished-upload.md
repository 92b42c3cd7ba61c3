# The end of a container reset a finished upload

**Found by** a tester of the fixes to runs.

**How it showed.** A container's script ran a job that sent 1 MiB to a server that was busy for 8 s. The status was 0, but the server got an eighth and a reset.

**Cause.** Since 4c5215c2 the keeper stays for a stalled peer, with its socket set to reset. It expected to be killed only if `tarn run` was process 1.

**Fix.** A socket is no longer set to reset once the kernel has its whole stream. For a stalled peer the keeper forces the socket's buffer to take the rest. That takes `CAP_NET_ADMIN` on the machine. If the keeper still holds bytes, it stays as before, but a status of 0 becomes 125. Waiting instead would bring back [a run that never exits](run-never-exits-while-a-peer-does-not-read.md).

**Cost.** Without that capability, a run that leaves a stalled peer more than the socket holds gives 125 even if the keeper lives to deliver it. Once the keeper is dead, a word from the peer resets the connection, as with any closed socket.

**Test.** `end-of-a-container-resets-a-finished-upload`. `run/processes.rs` does the same with every buffer full.
