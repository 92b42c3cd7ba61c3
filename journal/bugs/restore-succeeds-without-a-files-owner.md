# A restore succeeds without a file's owner

**Found by** a tester of the operator's tools.

**How it showed.** A daemon with `--restart` was killed during a restore, and one call gave `EIO`. The restore replaced the tree and exited with 0, though a file was root's or had mode 0600.

**Cause.** Every failure to set an attribute was taken for something that the caller may not set.

**Fix.** Refusals are told from other errors. After one of the latter, a restore puts nothing in place.

**Cost.** Such a restore must be run again.

**Test.** `restore-succeeds-without-a-files-owner`.
