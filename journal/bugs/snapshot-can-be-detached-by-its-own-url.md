# Snapshot can be detached by its own url

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** `tarn detach URL/snapshot/ID` rewrites a snapshot's head, after which neither it nor its new forks can be compared with its volume.

**Cause.** Only the commands that join a volume refused such a URL.

**Fix.** `tarn detach` and `tarn snapshot` do too. `tarn destroy` takes it, as the manual says.

**Test.** `snapshot-can-be-detached-by-its-own-url`.
