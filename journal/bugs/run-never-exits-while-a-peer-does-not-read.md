# A run never exited while a peer did not read

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** `curl --max-time 2` gave up on a stalled server, and `tarn run` stayed for as long as the server did.

**Cause.** The status waited for every relay, and a relay waits for its peer without a limit.

**Fix.** The status no longer waits for a peer that has taken nothing for 5 s. The keeper lets go of the mount, and stays to deliver the rest. As a container's first process, whose end kills the keeper, the run gives 125. [The decision](../run-network.md#how-a-connection-ends) has the other options.

**Cost.** A keeper can outlive its run for as long as such a peer lives.

**Test.** `run-never-exits-while-a-peer-does-not-read`. `run/processes.rs` reads every byte after the run and its mount have ended.
