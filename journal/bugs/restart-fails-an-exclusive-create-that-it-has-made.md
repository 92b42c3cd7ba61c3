# A restart failed an exclusive create that it had made

**Found by** a tester of the core.

**How it showed.** A daemon with `--restart` was killed while programs took locks by `mkdir` and `O_EXCL`. Calls gave `EIO` and left their names, which nobody held.

**Cause.** The heir keeps the change from the estate, and failed every change that its predecessor had not answered.

**Fix.** Each attempt at making an inode first records the id of its request. When that request comes again, the heir stores what it has inherited, and answers with the inode if the name refers to it. It never makes it again.

**Cost.** Two small entries in the estate for each new inode, of which the last 4,096 are kept.

**What is left.** A `link`, a rename or a removal that a kill catches can still fail and take effect. So can a create, if an outage then keeps the heir from storing it.

**Test.** `restart-fails-an-exclusive-create-that-it-has-made`.
