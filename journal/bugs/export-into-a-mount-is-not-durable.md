# An export into a Tarn mount was not durable when it succeeded

**Found by** a tester of the operator's tools.

**How it showed.** `tarn export` copied one volume into a mount of another, and that mount's daemon was killed as soon as the command had succeeded. All the files were back in `.tarn-unfinished-*`, named by their numbers.

**Cause.** `Staging::publish` waits for its renames and attributes with `syncfs` alone, which [does nothing on FUSE](syncfs-saves-nothing.md).

**Fix.** Each `syncfs` is followed by an `fsync` of the target, which in a volume waits for all that the mount has done. Other FUSE filesystems may sync only that directory.

**Cost.** Two more calls.

**Test.** `export-into-a-mount-is-not-durable`.

**Attacked.** The case fails on 0c457dc2 and holds at 36ff6e0c. An export into a mount with `--async-close` was whole on another mount. Other FUSE filesystems were not tried.
