# A purge left what a killed copy had pinned

**Found by** a tester of the fixes to purges and quotas.

**How it showed.** Soon after a `tarn copy` was killed, a purge of its source exited with 0 and left a removed secret.

**Cause.** A reader's pin was taken for a living reader's until it was a minute old.

**Fix.** A purge first watches each reader's pin until it is rewritten, removed, or old enough to be judged as usual. A reader that is alive then still keeps its bytes.

**Cost.** A purge waits up to 20 s beside a living reader, and about 95 s for one that has just died.

**Test.** `purge-leaves-what-a-killed-copy-has-pinned`.
