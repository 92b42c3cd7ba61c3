# A move that was made again came in the middle of a path

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in d3f39ebc.

**How it showed.** A mount ran `mv dir dir.old; mkdir dir`, and stalled. Another began to create `dir/out`, and the first came back after the kernel had
passed `dir`. The write and the close succeeded, and the file was in `dir.old`.

**Cause.** The request that ends a walk names only its directory, and only [the lookups of files](resumed-change-overtakes-an-open.md) were checked.

**Fix.** While a writer is absent, a mount also keeps the names by which it has found directories (`crates/fs/src/lookups/passages.rs`). A request that changes a
name, or opens for writing, takes leases on the directories above and reports them. If one has lost such a name and that writer is back, the request fails with `ESTALE`,
once for each thread and never twice in a row, and the kernel walks the path again. A program that was working inside the directory comes to the same place again.
The symbolic links that a thread has followed since its last write are checked in the same way.
Reporting the walk itself as a write would have needed no restart, but a `mkdir -p` or an `rm -f` that changes nothing would then lapse the stalled mount.

**Cost.** For 40 s after an absence each such request reads the directories above it, and each thread's first below a moved directory is sent twice.

**Attacked.** Callers outside the daemon's pid namespace count as one thread, so two of three such callers' files still landed in the moved directory. They are now told apart by the last name
in their paths, and each name is sent twice. Of two that use the same name, only the first is protected.

**Test.** `resumed-move-overtakes-a-path`, `resumed-swap-overtakes-a-path`, `resumed-move-overtakes-an-unseen-path`. The last failed one run in ten on a busy machine, by its own
mistake: one walk's restart had the kernel detach the mount in which another was held up, and that one's file was made there. It now looks there too.

**Not covered.** `bind` (`resumed-move-overtakes-a-bind`, which is expected to fail). `unix_bind_bsd` in `net/unix/af_unix.c` hands `ESTALE` to its program and does not walk again. The request
looks the same as one from a program that works inside the moved directory, which must not fail. Under a daemon that cannot see its callers, no fix is possible.

**Tried.** A daemon that sees its callers reported as written each directory that a `bind` looked up during an absence. The case then held 6 times in 6, but each time the stalled mount lapsed, and so lost its unsaved changes for a socket's sake.
It also read `/proc` at each lookup of a directory after any crash, and would miss a name that the kernel had cached. So it was dropped.
To fail the `bind` if its path has the lost name in it was not built: after `mv dir dir.old; ln -s dir.old dir`, that would fail a call that had met no race.
