# The last release's agent ignored a mount's key

**Found by** an independent tester, by reading. It was in no release.

**How it showed.** `tarn mount --key-file` through an agent of 0.2.0 succeeded on a volume that is not encrypted, and so wrote in the clear.

**Cause.** The key travelled only as a variable, which that release ignores.

**Fix.** The request also has a field that says so, which that agent refuses.

**Test.** `keep_key` in `last_release.py`.
