# One sandbox's `tarn umount` held up the commands of another (open)

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** Two mount namespaces shared `/run`, and each had its own volume on the same path. While `tarn umount` waited for the one's busy mount, `tarn mount` in the other took 2.2 s. With the first command stopped, the other's `tarn umount` failed after 20 s. It is a regression of [the lock](rival-umounts-remove-the-mount-beneath.md), and shows every time.

**Cause.** `byte_for` depends on the path alone, and the lock is kept while the command sleeps between its tries.

**Test.** `umount-holds-up-another-namespace`, which is expected to fail.
