# An unmount in an outage waits for each file in turn

**Found by** a tester of releases and unmounts, in an attack on [the fix for finished rewrites](umount-after-an-outage-drops-a-finished-rewrite.md).

**How it showed.** Programs rewrote files and exited during an outage. With one file, `tarn umount` said after 80 s that it could not be saved. With ten, neither it nor SIGTERM had stopped the daemon after 120 s. Nothing wrong is reported.
On 9335c3d8 it waits so for writes without a truncation. For rewrites it succeeded at once, and lost them.

**Cause.** `Filesystem::unmount` commits the files in turn, and each commit has a deadline of its own.

**Fix.** The whole unmount runs as one call, whose waits share a deadline.

**Test.** `umount-in-an-outage-waits-for-each-file`.
