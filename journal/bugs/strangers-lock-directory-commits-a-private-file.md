# A stranger's lock directory commits a private file (open)

**Found by** a tester of how locks hand files over.

**How it showed.** Root was rewriting a file of mode 600 in a sticky directory. Another user made and removed `NAME.lock`, and a second mount then read half the rewrite. In a loop, that user also cut root's
appends of 8 MiB short. An `rmdir` that failed with `ENOTEMPTY` published the half too. It is a regression of b9b3613f.

**Cause.** `hand_over_guarded_file` asks for no right to `NAME`, runs before the removal is known to succeed, and cuts short a call that is under way.

**Test.** `strangers-lock-directory-commits-a-private-file`, which is expected to fail.
