# A restart under a `ulimit` ends the mount

**Found by** a tester of the fixes to heirs and failed calls.

**How it showed.** Gap in 47435c51: under ulimit -f of 100 MB, --restart mounts, but after a 28 MB mapping was rewritten, synced and closed, a kill ends the mount since no heir starts.

**Cause.** The estate's log shrinks to fit the limit, but is compacted only once it has doubled. Before that, such a mount was refused.

**Still open.** No fix was tried. Its case describes one.

**Test.** `restart-under-a-ulimit-ends-the-mount`, which is expected to fail.
