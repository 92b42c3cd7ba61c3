# Merge ignores sigterm while a mount is stalled

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** `tarn merge` ignores SIGTERM for 25 s if the mount that last wrote a file stalls just before that is replaced, and then changes the target.

**Cause.** The new wait did not look for it.

**Fix.** It ends that wait, and the path is listed as not merged.

**Test.** `merge-ignores-sigterm-while-a-mount-is-stalled`.
