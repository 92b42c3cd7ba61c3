# A rename across an upgrade published zeros

**Found by** a tester of the core.

**How it showed.** A rename that tarn upgrade catches skips the file's dirty mapped pages, so zeros replace the saved file and stay after a crash.

**Cause.** A rename wrote back only the files that it had seen its thread look up, and those lookups had gone to the last daemon.

**Fix.** The rename's transaction shows which files move. If one may have dirty pages and has not been written back, it is, and the rename tries again. That also covers a file that another mount has just moved to the name.

**Cost.** None.

**Test.** `rename-across-an-upgrade-publishes-zeros`.
