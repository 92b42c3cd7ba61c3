# `tarn status` blamed the daemon for an outage

**How it showed.** While the store was silent, `tarn status DIR` said that the daemon did not answer, and might be paused or of another version. So it did at a8b8603e.

**Cause.** The daemon tried to read the head for longer than the 10 s that the command waits.

**Fix.** It gives up after 9 s and says why. The command then describes the mount.

**Test.** `status-blames-the-daemon-for-an-outage`.
