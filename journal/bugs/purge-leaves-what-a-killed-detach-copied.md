# A purge left what a killed detach had copied

**Found by** a tester of backup and restore.

**How it showed.** After a `tarn detach` was killed, a purge of the fork succeeds, and a removed secret is still in an object under the fork's own prefix.

**Cause.** Until the head says that they are adopted, cleanup does not take the copies for objects.

**Fix.** [The purge's check](../checked-purges.md) fails, and names them. Once the detach has been run again, a purge removes them. They cannot be deleted sooner: the next detach uses the same names, so a deletion that landed late would take the only copy.

**Cost.** The purge fails until the detach is finished, and `tarn gc` does not free the copies before then.

**Test.** `purge-leaves-what-a-killed-detach-copied`, and `purge-succeeds-once-a-killed-detach-is-finished`.
