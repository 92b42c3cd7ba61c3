# A healthy mount had the old size after an fsync that had waited out an outage

**Found by** a tester who was checking the promises, and first recorded in ea6a997b.

**How it showed.** Once, in the promise check (`last-calls`, seed 336898): `sendfile` stopped at the old size 7 ms after another mount's fsync had returned.

**Cause.** A mount needs a read lease to heed an alert. The commit came as the read leases ran out, and the steward gave up on the alert 1.6 s later, in the
middle of the outage. When the store came back, the fsync raced the alert. Reading found two more gaps. A mount that joined again was excused from the open rounds
before it had told its kernel. And an alert that failed after 40 s was never repeated, unless the mount had to join again.

**Fix.** The steward gives up on a mount that is present only once it has been able to give read leases for 1.6 s. It repeats the open rounds' alerts after
a welcome. A mount catches up with all its open files whenever its read lease is back.

**Cost.** After an outage, a mount that does not answer holds up such closes for 1.6 s more. No message has changed.

**Test.** `the_wait_for_a_kernel_does_not_run_out_while_the_store_is_down` and `a_mount_that_joins_again_must_still_tell_its_kernel`, in `steward/tests.rs`.

**Attacked.** An fsync waited out outages of 1.2 to 5 s, and the reader had pages or none. A `sendfile` from the old end always found the new bytes.
