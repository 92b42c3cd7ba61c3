# Another user could end a mount with one signal

**Found by** a developer who was working on related bugs, and first recorded in 483ff915.

**How it showed.** An unprivileged process in the session from which root had run `tarn mount` sent the sentinel a signal. Every call on the mount then gave `ENOTCONN`.

**Cause.** The sentinel [takes `SIGCONT` from the daemon for its death](stopped-sentinel-keeps-a-dead-mount-open.md). Any user may send that one signal within a session, and `rt_sigqueueinfo` lets them name its sender.
The sentinel had only a process group of its own, and stayed in the caller's session when the daemon left it.

**Fix.** The sentinel has a session of its own, so only those who could kill the daemon can signal it.

**Cost.** None.

**Test.** `forged-signal-ends-a-mount`.

**Attacked.** Daemons in the foreground and the background, in a container and as its first process, met a hang-up of their terminal, Ctrl-C, `SIGKILL` and `tarn umount`, some with the sentinel stopped. In all 30 runs the sentinel lasted just as long as the daemon.
