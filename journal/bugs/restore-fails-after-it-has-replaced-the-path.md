# A restore failed after it had replaced the path

**Found by** a tester of others' leads.

**How it showed.** A user's `tarn restore --replace` says "cannot restore ... Permission denied", although it has replaced the path and deleted its newer files.

**Cause.** The old tree's read-only directory could not be emptied, and that error became the command's.

**Fix.** The caller's own read-only directories are opened up first. What still cannot be removed is named in the output of a restore that has succeeded.

**Cost.** None.

**Test.** `restore-fails-after-it-has-replaced-the-path`.
