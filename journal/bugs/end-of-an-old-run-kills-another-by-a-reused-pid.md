# The end of an old run killed another, by a reused pid

**Found by** an independent tester of the changes to runs.

**How it showed.** After an upgrade, a new run below a shell with the pid of an old `tarn run` got 125 when the old run ended.

**Cause.** Release 0.2.0 recorded no start for a root, so the shell passed for it. Any run that another answered for was taken for its guest.

**Fix.** Only a run that has asked to join is a guest.

**Test.** `tests/reproducers/last_release_pid.py`.
