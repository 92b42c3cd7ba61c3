# A listing behind a rename waited for 80 s

**Found by** a tester who was checking the promises, and first recorded in cc386af8.

**How it showed.** On a mount that was cut off, a rename waited for 40 s. A listing of its new directory waited for that, and then for 40 s of its own.

**Cause.** A listing [shared a deadline](calls-wait-beyond-40-s.md) only with a request on the same node. A rename holds the locks of two directories, and any of its requests may be the one that fails.

**Fix.** A listing or an `fsync` of a directory shares the deadline of any such request, as a lookup does (`fuse/src/requests/queues.rs`).

**Cost.** Those calls too can fail early, if they happen to come within half a second of such a failure.

**Test.** `listing-behind-a-rename-outwaits-deadline`.

**Attacked.** A listing, a `link` into its directory and a rename out of it, all in one outage. Each failed after 40 s.
