# A killed run committed half a rewrite under a lock

**Found by** an independent tester of the fix for killed runs.

**How it showed.** The saved file was replaced by the half.

**Cause.** A close took back only its own handle's rewrite. The lock's descriptor was closed first, and that committed the file.

**Fix.** A dying program's close of any of the file's handles takes back a rewrite that only the ended run's handles have staged.

**Test.** `killed-run-commits-half-a-rewrite-under-a-lock`.
