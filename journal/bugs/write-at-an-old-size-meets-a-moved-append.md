# A write at the size that `lseek` had given replaced part of a closed record

**Found by** timing every call of [four writers beyond the end of a log](crash-fails-a-write-beside-appends.md).

**How it showed.** A program sought the end of a log. Before it wrote, another mount's close committed an earlier write, which moved a third mount's record beyond that end. The write landed in the record, with no error.

**Cause.** A size does not count as a read, and so does not fix a record's place. To count it would fail the earlier write after any `ls -l`.

**Fix.** The write that would do the harm fails instead, with `EIO`, as its commit already did if it came just before that close. A file counts the commits that move appends, and an open file remembers the size that it last showed,
with that count. Once the count has changed, that size is an *old end* for the descriptors that are open, and a write that begins there spares appends (`fs/src/old_ends.rs`).

**Cost.** Four bits of a file's count of edits, which now wraps after 2^20. Older values need no conversion. A program that means to overwrite a record at just that offset must first read it, or open the file again.

**Limits.** A size from another mount is not known. A count that [had wrapped](many-moves-hide-an-old-size.md) used to hide a move.

**Test.** `write-at-an-old-size-meets-a-moved-append` and `old-size-spares-only-moved-appends`.

**Attacked.** The record was spared with `O_WRONLY`, `O_RDWR` and `O_SYNC`. But it was [still replaced](write-at-an-older-size-meets-a-moved-append.md) if the log grew once more before the move, or by a second write.
And the fix [failed a plain overwrite](old-end-fails-a-plain-overwrite.md) by a program that never asked for a size. Both are mended.
