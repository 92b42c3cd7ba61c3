# A stopped `tarn umount` kept the daemon from obeying SIGTERM for 40 s (open)

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** `tarn umount` was stopped while it waited for a busy mount. The daemon then took 42 s to end after SIGTERM, where 0c457dc2 takes 0.6 s, as this build does if the command is not stopped. Killed after 10 s, it lost what had been written to an open file. It is a regression of [the lock](rival-umounts-remove-the-mount-beneath.md), and shows every time.

**Cause.** `unmount_when_idle` keeps the lock through its 2 s of sleeps. The daemon waits 20 s for it in `Serving::until`, and 20 s more in `Attachment::drop`, before it commits anything.

**Test.** `stopped-umount-holds-up-sigterm`, which is expected to fail.
