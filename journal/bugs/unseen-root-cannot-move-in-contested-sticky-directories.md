# Under a daemon that could not see it, root's move between sticky directories lost races with a `chown`

**Found by** the attack on [the fix for other directories](unseen-root-cannot-move-between-contested-directories.md).

**How it showed.** Another mount kept changing the owners of two sticky directories. Root's move of a third user's file between them gave `ESTALE`.

**Cause.** The call was sent back over the file, which kept neither directory for its second try. That try then met a change of one.

**Fix.** Such a call keeps its directories too (`Check::require_at` in `fuse/src/permissions.rs`).

**Cost.** A request to the steward for each directory, whenever a call is [referred to the kernel](sticky-directory-yields-to-repeated-calls.md), even where nothing is contested. If no second try comes, another mount's change
of their attributes waits about 300 ms. No format or protocol changed.

**Test.** `unseen-root-cannot-move-in-contested-sticky-directories`.

**Attacked.** With the file's owner contested too, [the move still failed](unseen-root-cannot-move-a-contested-file-in-sticky-directories.md), though less often than before.
