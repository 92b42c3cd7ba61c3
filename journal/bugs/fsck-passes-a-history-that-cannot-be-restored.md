# `tarn fsck --data` passed a history that could not be restored

**Found by** a tester of the operator's tools, at f13bc70f.

**How it showed.** One bit was flipped in a pack that only an earlier point needed. The check found no problem, and an export of that point failed.

**Cause.** It read only the chunks of the present files, and compared only the sizes of the rest.

**Fix.** It reads each run of the history once, and then every chunk that those name and the present does not. A bad one counts if a point that is still listed needs it. The check now also downloads the history's bytes.

**Test.** `fsck-passes-a-history-that-cannot-be-restored`, and `fsck_reads_the_bytes_that_only_a_point_needs`.
