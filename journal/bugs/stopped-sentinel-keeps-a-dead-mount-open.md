# A sentinel that had been stopped kept a dead mount from failing

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in a873fb3a.

**How it showed.** A daemon and its sentinel were stopped, as by `kill -STOP $(pidof tarn)`, and the daemon was then killed. Every call on the mount hung, and the directory could not be mounted again.

**Cause.** The sentinel [now holds the connection](stale-pages-after-daemon-ends.md), so that ends only when the sentinel acts. The signal that told it of the death did not wake it.

**Fix.** That signal is `SIGCONT`. The sentinel tells it from anybody else's by its sender.

**Cost.** None.

**What is left.** In a frozen cgroup the sentinel acts when it is thawed. `tarn umount` ends the wait sooner.

**Test.** `stopped-sentinel-keeps-a-dead-mount-open`.

**Attacked.** Another user could [forge the sender](forged-signal-ends-a-mount.md).
