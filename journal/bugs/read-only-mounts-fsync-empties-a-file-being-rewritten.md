# A read-only mount's `fsync` emptied a file that was being rewritten

**Found by** a tester of the fixes, after 56606af9.

**How it showed.** `sync FILE` on a mount with read-only keys had another mount commit its `O_TRUNC`.

**Cause.** [The recall](fsync-skips-another-mounts-writes.md) brought this bug, since every mount made it.

**Fix.** A read-only mount recalls nothing.

**Cost.** None.

**Tests.** `read-only-mounts-fsync-empties-a-file-being-rewritten`.
