# A run tells of work that an exit has lost

**Found by** a tester of the clients. It shows on f13bc70f too.

**How it showed.** `job > result && publish` was in a run when a daemon with `--restart` was killed. The job exited with 0, the run let "published" out, and only its end gave 125.

**Cause.** A barrier asked only whether committed changes were durable. An exit cannot report its failed close, and the lost writes of a run's handles counted only at its end.

**Fix.** The release of a member's handle with a loss that no call has reported fails that run's later barriers, so its next output ends it. To shut the gate at every loss would also drop the message of a program that has been told.

**What is left**, by reasoning. A barrier waits for only 250 ms for the releases before it, and not for one that the kernel still holds behind other background requests. Nor is there a release while the job's shell still has that descriptor.

**Cost.** Once a mount has lost any write, each barrier first waits for those releases.

**Test.** `run-tells-of-work-that-an-exit-has-lost`.
