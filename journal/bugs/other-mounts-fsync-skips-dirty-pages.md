# Another mount's fsync skipped dirty pages

**Found by** the fixer of the record of losses.

**How it showed.** An fsync does not save what a program on another mount has stored through a mapping.

**Cause.** Pages that a kernel has not written back hold no token, so no recall reached them.

**Fix.** A mount enters a file in [the register of unsaved writes](../register-of-unsaved-writes.md) before its kernel gets a page that can be stored to. Others then ask it to write back and commit.

**Cost.** See the register's entry.

**Test.** `other-mounts-fsync-skips-dirty-pages`.
