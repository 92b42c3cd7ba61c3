# `tarn umount` dropped a container's save

**How it showed.** A container was writing a file through its own copy of the mount. `tarn umount` on the host exited 0, the daemon logged `saved=true`, and the file kept its old bytes.

**Cause.** The kernel refuses an unmount only for the users of that very mount. The command then sends the daemon SIGTERM, since an idle copy in any namespace would keep it serving for ever, and SIGTERM abandons rewrites.

**Fix.** The command first asks the daemon whether any handle is open, and looks in `/proc` for working directories and roots on the device. That can race with an open. So once the mount has gone, the daemon closes its table
of handles if it is empty, in one step, and only then is it sent the signal. Otherwise the command fails and the daemon serves on.

We could have left out the first check, and behaved as `umount` does with a disk. But the platform would then have no directory by which to try again.

**Test.** `umount-drops-a-containers-save`.
