# A slow detach brings a purged secret back

**Found by** a tester of the operator's tools.

**How it showed.** A fork was purged after `tarn detach` had listed its objects. The purge succeeded, and the detach then copied the secret's pack into the fork's own prefix.

**Cause.** A purge fails if it finds a copy of an unfinished detach. But there was none yet, and the detach did not look at the head again.

**Fix.** The detach first writes an empty copy, which fails any later purge, and then reads the head, which shows any earlier one. In that case it stops before it has copied anything.
Deleting the unwanted copies afterwards was rejected, since a kill would leave them.

**Cost.** Three requests for each detach.

**What is left.** By reasoning, one detach can stall through a second that finishes, and through a purge after that. Its copies are then unused objects, which the next cleanup deletes, as it does a late PUT.

**Tests.** `slow-detach-brings-a-purged-secret-back` and `detach-copies-what-was-purged-as-it-listed`, one for each order.
