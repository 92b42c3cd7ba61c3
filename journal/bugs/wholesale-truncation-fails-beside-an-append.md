# A long log could not be emptied beside its appender, nor have a hole punched in it

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 198b881d.

**How it showed.** A truncation of over 262,144 fragments gave `EIO` at its close if another mount appended first. A hole over as many gave `EFBIG`.

**Cause.** A [wholesale truncation](fragmented-file-cannot-be-emptied.md) cannot note the chunks in its way, so it took any other commit for a conflict. Only truncations could be wholesale.

**Fix.** A file counts its *edits*: the commits that change anything before its old end (`fs/src/lineage.rs`). If that count is as it was, all that has arrived lies beyond the old end,
and is merged as for any other truncation. A hole can be wholesale too (`fs/src/write/wholesale.rs`).

**Cost.** The count is in the `device` of a regular file, which readers ignore, so the attributes of a file that has been overwritten take a byte or two more. It wraps after 16 million edits, and so now does the count of rewrites.
A wholesale hole changes the volume's format, as a truncation does.

**What is left.**

- `wholesale-truncation-fails-beside-an-overwrite`. To find the new bytes among the old takes a look at every fragment, in the transaction that commits, which is the work that has to be bounded.
- `fragmented-file-refuses-a-write-or-a-halving`. A commit must list what it removes or what it keeps, and several commits would let a crash show half of a call. A write could list what is kept,
  but one that is undone half-way would leave its commit too much to list, and lose the writes before it. It takes fragments of under four bytes to meet this with a write.

**Test.** `wholesale-truncation-fails-beside-an-append`, `fragmented-file-refuses-changes`, and in `posix/limits.rs`, `a_removal_of_very_many_fragments_keeps_what_another_mount_adds`.

**Attacked.** In a build with a limit of 512 fragments, three mounts made 395 random series of holes, truncations, writes, appends, mapped stores and reads, each on a fragmented file and on a solid one.
They differed only by the documented `EIO` and `EFBIG`. So did removals whose mount stalled beside a rival. At the real limit, a volume that two earlier builds and this one had written in turn merged rightly, and the count showed in no `st_rdev`, export or `tarn fsck`.
