# Another user's link exempted a socket from a run

**Found by** an independent hunt through e47d27c6.

**How it showed.** With a link at `/tmp/tarn-UID/DEVICE`, what the run sent to a server outside was not held.

**Cause.** A run exempted the path at which its user's daemon would listen, whoever had mounted the volume and whoever had made that folder.

**Fix.** Only the control socket of the mount's owner is exempt, and only if that owner has the folder.

**Test.** `another-users-link-exempts-a-socket-from-a-run`.
