# `stop-mounts` hung beside a starting heir

**Found by** a tester of the operator's tools.

**How it showed.** `tarn agent stop-mounts` hangs if it comes just as a daemon is being replaced and a program uses the mount. The heir is never told to stop, and serves on.

**Cause.** SIGTERM went to the process that had last listened, while its heir took the connection.

**Fix.** The request to stop also goes through that connection. If the daemon is replaced meanwhile, the command asks the heir. It dials by the socket's inode, since the name may by then be another mount's. `tarn umount` shares this.

**Cost.** None.

**Test.** `stop-mounts-hangs-beside-a-starting-heir`.
