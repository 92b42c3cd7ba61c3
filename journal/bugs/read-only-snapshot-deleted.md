# A snapshot that is mounted with read-only keys breaks when it is deleted

**Found by** the first hunt, at ae38934.

**How it showed.** The snapshot was deleted and its parent cleaned up. Reads of bytes that the mount had not cached then gave `EIO`, and never wrong bytes.

**Cause.** A mount keeps its snapshot by writing a pin (`volume/src/hold.rs`), which these keys cannot do.

**Why no fix is possible.** Such a mount changes nothing in the store, and a snapshot has no steward. Nor need its parent have one: the deletion and `tarn gc` can run on a machine that the mount cannot
reach. So they see exactly the same whether or not it exists, and must either free the snapshot's space in both cases or in neither.
[Polling, which saves open files](read-only-open-file-reclaimed.md), does not help: it lets a mount answer a steward that is there, but these objects must outlive every later steward and `tarn gc`,
and there is nowhere to record that. Copying the snapshot when it is mounted, or in some period of grace, needs a disk as large as the volume. Refusing the mount would be worse than the error.

**What to do.** Let the keys write under the snapshot's prefix, or mount a fork.

**Test.** `read-only-snapshot-deleted`, which is expected to fail.
