# A file in very many fragments could not be emptied

**Found by** the first hunt, at ae38934.

**How it showed.** `> file` and `truncate -s 0` gave `EFBIG` on a file of over 262,144 fragments. A log that stays open gets there in three days.

**Cause.** A commit deletes each extent that it replaces, and its size has a limit. Several commits would let a crash show half of a truncation.

**Fix.** A truncation that would delete too many lists what it keeps instead (`fs/src/write/wholesale.rs`). Its one commit stores those extents under a
new generation, and upkeep drops the old one. Earlier builds would read the old generation, so the first such truncation on a volume adds a mark to the
index, and waits until a checkpoint has put that in the head, which then has format 6.

**Cost.** That wait is up to ten seconds, once for each volume, and earlier builds then refuse the volume. Every search for extents looks up one more key.
Such a truncation cannot note every chunk in its way. So if another mount commits to the file before it does, it fails with `EIO`, and that mount's bytes stay.
A truncation that both removes and keeps over 262,144 fragments still gives `EFBIG`, and so does a hole that removes as many.

**Test.** `fragmented-file-cannot-be-emptied`, and in `posix/limits.rs`, `a_file_in_very_many_fragments_is_truncated_in_one_commit`.

**Attacked.** With crashes before and after the commit, a steward killed during the wait, a redo (alone, after a compaction, and against a rival), other mounts' staged writes, appends and mappings,
a read-only mount, a nameless file, a second generation, and snapshots and forks from before and after, each checked by `tarn fsck --data` and `tarn export` or read back. No byte was wrong, and earlier builds refused the
volume. What still failed, and is now [fixed in part](wholesale-truncation-fails-beside-an-append.md), has cases: `fragmented-file-refuses-changes`, and `wholesale-truncation-fails-beside-an-append`, which a `truncate` by name can also meet beside a busy appender.
