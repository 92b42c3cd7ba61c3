# A run told of work that an outage had kept

**Found by** a tester of the clients. It shows on f13bc70f too.

**How it showed.** An outage failed the close at a job's exit, and the mount kept the writes. When the store was back, the run's next output left before they were committed.

**Cause.** A barrier waited only for what had been committed.

**Fix.** It also waits for the release of each member's handle whose close an outage has failed unheard. If that loses the writes, the run is ended.

**What is left.** Not while another process still has that descriptor, since it may be waiting for its own output to pass.

**Cost.** After such an outage, output waits for those commits.

**Test.** `run-tells-of-work-that-an-outage-has-kept`.
