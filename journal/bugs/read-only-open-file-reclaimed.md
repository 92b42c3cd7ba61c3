# A file that was open on a read-only mount was reclaimed

**Found by** the first hunt, at ae38934.

**How it showed.** A file was opened with read-only keys while the volume had no steward. A writer came, removed it and compacted, and reads gave `ESTALE`.
So they did if there had been a steward at the open, and it compacted as it unmounted.

**Cause.** A compaction asks only the mounts that have joined the steward. An idle read-only mount did not find a new steward until its next operation, and a steward
that was leaving dismissed the read-only mounts before its last compaction.

**Fix.** [Polling alone would only narrow the gap](../visitors.md), so the steward does its part too. A read-only mount that has anything open, and no steward, reads the head
every second (`mount/polling.rs`). A steward reclaims no orphan in its first 2.5 s (`steward/chores/compaction.rs`), and one that is leaving keeps and admits
read-only mounts until it has compacted (`steward/retirement.rs`).

**What is left.** A mount that cannot write cannot make anybody wait for it. If it has no steward, and is stalled or cut off throughout those 2.5 s, the file can still go (`stalled-read-only-mount-loses-open-file`, expected to fail).
No fix is possible: the writer sees the same store and the same silence whether or not such a mount exists, and must reclaim in the end. A longer wait only takes a longer stall.

**Cost.** One GET a second on such a mount. `tarn gc` of a paused volume takes up to 2.5 s longer if there are orphans, and so does an unmount that compacts just after the mount.

**Test.** `read-only-open-file-reclaimed` and `read-only-open-file-reclaimed-at-unmount`.

**Attacked.** The only writer removed an open file and unmounted while the read-only mount was busy, paused, cut off or killed. The unmount took at most 3.3 s, and each mount that lived could still read the file.
