# An open file that was overwritten filled the bucket

**Found by** a tester of limits.

**How it showed.** A scratch file that stays open and is overwritten in place keeps every old version in the bucket, beyond its quota and any gc.

**Cause.** The packs that a large file uploads ahead of its commit became upkeep's only at that commit, used or not.

**Fix.** When a file spills, the packs to which no staged piece or savepoint refers any more are entered in the pack table, and upkeep deletes them. No byte of the file is committed early. A pack that is still partly used stays whole until the commit.

**Cost.** One small transaction for each spill that finds such packs.

**Test.** `overwritten-open-file-fills-the-bucket`.
