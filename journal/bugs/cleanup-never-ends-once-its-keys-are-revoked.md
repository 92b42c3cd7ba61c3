# A cleanup never ends once its keys are revoked

**Found by** a tester of the operator's tools.

**How it showed.** The store began to refuse `tarn gc` or a purge just after it had joined, or stopped answering. The command was still waiting after 200 s.

**Cause.** `Mount::collect_garbage` had no deadline, since a cleanup may rightly take hours.

**Fix.** It gives up once its mount has not been served for 40 s on end. The command exits with 5 if either bucket has refused it, and otherwise with 7.

**Cost.** A cleanup no longer outlasts a long outage, and must be run again. It exits after about 105 s, of which 60 are its attempt to leave the volume.

**Test.** `cleanup-never-ends-once-its-keys-are-revoked`, which is long, and the simulator's `a_cleanup_gives_up_in_an_outage`.
