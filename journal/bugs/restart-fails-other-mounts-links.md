# A restart failed other mounts' links

**Found by** the checker's `replacements`, in CI: two `link` calls of one file, 0.75 s apart, gave `EIO` that no fault excused.

**Cause.** A daemon that is killed with a write staged leaves a loss, which its heir entered in [the register](../register-of-unsaved-writes.md). That barred every `link` and `rename` of the file, on every mount,
and no overwrite ended it. The manual said so. The checker's judge was never told, and allows a replacement to fail only the calls that it caught.
The two agreed nearly always, since the checker's `linked` files are written rarely, and each write is staged for about a millisecond.

CI kept no history, so that this run had such a kill is inferred. The case brings the same error about at once.

**Fix.** The judge was right to refuse it: a new name replaces nothing. The key that took the register's place refuses no link.

**Test.** `restart-fails-other-mounts-links`.
