# `tar` was taken for SQLite

**Found by** a review of [the fix for `ATTACH`](sqlite-attach-calls-an-unread-database-corrupt.md), which caused it.

**How it showed.** With the mount's keys refused, `tar` reported "No locks available" for a file of 100 bytes, where `EIO` is promised.

**Cause.** `tar` and `rsync` open with `O_NOFOLLOW` and read as much as the file holds. That passed for SQLite's read of a header.

**Fix.** The file's size must also be a multiple of 512, as every database's is. And an unlock skips its write-back only if the descriptor has taken SQLite's own lock, so a wrong guess cannot hide stores to a mapping.

**Cost.** None.

**Test.** `tar-is-taken-for-sqlite`, and `unlock-after-a-header-read-hides-stores` for the unlock.

**Attacked.** Both `tar` and `ATTACH` got the right error for a file that another mount had rewritten to a new size, whether or not it was open meanwhile. A database with stray bytes at its end [was called corrupt again](sqlite-attach-calls-a-padded-database-corrupt.md), so any size from 512 up now counts.
