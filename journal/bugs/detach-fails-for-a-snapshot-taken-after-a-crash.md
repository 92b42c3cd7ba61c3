# A snapshot taken after a crash stopped every detach

**Found by** a tester of backup and restore, at f13bc70f.

**How it showed.** `tarn detach` said, every time, that an object of a sound fork was missing.

**Cause.** Such a snapshot has a run under its own prefix, and the detach looked for it under the fork's.

**Fix.** Each snapshot is read through its own store.

**Test.** `detach-fails-for-a-snapshot-taken-after-a-crash`.
