# A fork of a snapshot, made beside a detach, lost its files

**Found by** a tester of cleanup, at f13bc70f.

**How it showed.** One request of `tarn fork` was slow while `tarn detach` finished. Both succeeded, and the new volume was lost when the old template was destroyed.

**Cause.** After writing its pin, the fork looked only for a change of `adopted`. A detach changes a snapshot's `ancestors` instead.

**Fix.** Forks and readers share one check, `has_same_ancestors`, which compares the places in which two heads look for inherited objects.

**Test.** `fork-of-a-snapshot-beside-a-detach-loses-its-files`.
