# The end of a run cut an upload short

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** A client sent 4 MiB and exited. If the server said anything meanwhile, megabytes were lost, and the status was 0.

**Cause.** The relay reads ahead, so the client ended before the server's word came. The keeper then closed its socket with bytes unsent, and the kernel answered the word with a reset. A word that the keeper passed to a member's closed socket lost that socket's unsent bytes in the same way.

**Fix.** The keeper discards what comes in until the peer's kernel has confirmed every byte, and only then closes. Before each write inward it asks sock_diag whether the member has closed. [The decision](../run-network.md#how-a-connection-ends) has the other options.

**Cost.** A run's exit waits for its peers to confirm their last bytes. Each piece that comes in costs one more question to the kernel.

**Test.** `end-of-a-run-cuts-an-upload-short`. `tcp.rs` in the gate's tests covers the word to a closed socket.
