# A stranger's lock directory commits a private file

**Found by** a tester of how locks hand files over.

**How it showed.** Root was rewriting a file of mode 600 in a sticky directory. Another user made and removed `NAME.lock`, and a second mount then read half the rewrite. In a loop, that user also cut root's
appends of 8 MiB short. An `rmdir` that failed with `ENOTEMPTY` published the half too. It is a regression of b9b3613f.

**Cause.** `hand_over_guarded_file` asks for no right to `NAME`, runs before the removal is known to succeed, and cuts short a call that is under way.

**Fix.** The file must be [a SQLite database](unseen-write-after-a-lock-directory-fails.md), and the caller must be allowed to write to it, or be the user who opened it for writing. Such a caller could commit it anyway, so
it does no harm that the commit still comes before a removal that may fail. It has to, or the next holder could overtake it.

A commit that failed also failed the removal, and after a lapse it failed every time. SQLite ignores that error, so its lock was left behind. Now the removal fails only if the writes could yet be committed, over the next holder's.

**Cost.** After such a failure, as in an outage, the directory stays until the connection's next transaction or its close. If the program dies first it stays for good, as it would on a local disk.

**Test.** `strangers-lock-directory-commits-a-private-file`, `lock-directory-hands-its-file-over` and `failed-commit-leaves-a-lock-directory`.

**Attacked.** Real SQLite kept every row between two mounts, seen and unseen, with new and existing databases, `ATTACH`, `VACUUM`, mappings, a shared cache, pages of 512 bytes, a symbolic link, and a user whose right came from a further group.
It [lost rows after `setuid`](dot-file-locks-lose-commits-after-setuid.md), a regression that has since been fixed.
