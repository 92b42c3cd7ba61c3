# A copy, a search for holes and git's hook overtake a late commit

**Found by** a tester of stores to mappings and commits at a release, by reading the code.

**How it showed.** While the upload of an unmapped file was held, another mount's `copy_file_range` copied the old bytes, `SEEK_HOLE` found a hole where the stores were, and `git status` with Tarn's hook missed the file.

**Cause.** [The waits for late commits](last-unmapping-commits-late.md) left those requests out.

**Fix.** The first two wait as `read` does. The bulk `stat` gives no answer for a file that has been announced, so git asks by `lstat`, which waits.

**Cost.** One more lookup in memory for each.

**Test.** `copy-overtakes-a-late-commit`.

**Attacked.** The case fails on 0c457dc2. None of 919 copies straight after an unmapping was stale, against 25 of 922 on eea4a4d9. Two mounts that also copied crosswise into their mapped files never waited over 0.1 s.
There 9 of 844 were stale, against 56 of 836, probably since [a release behind a write is not awaited](late-commits-that-are-not-awaited.md).
