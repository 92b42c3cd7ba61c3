# Stores that were repeated after a failed fsync were not saved

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in bf66863b.

**How it showed.** An fsync reported that a commit had been refused. The program stored the same bytes to its mapping again, and a later
fsync succeeded without them.

**Cause.** The page and its twin still held the lost bytes, and [only changed bytes count as
stores](mapping-overwrites-other-mounts-bytes.md). Also, the fsync whose commit was refused did not count as the report of that loss. So the
next page was refused, and after a refused page the kernel sends no FSYNC that could report it.

**Fix.** An fsync that fails drops the pages of a file that may be mapped for writing. If its own commit has thrown the writes away, it is
the one that reports them. If the descriptor that was mapped last has lost writes too, a program that stores before every fsync still got
`EIO` from each, [until a later fix](stores-refused-until-each-mapper-syncs.md).

**Cost.** One notification for each such fsync.

**Test.** `repeated-stores-lost-after-an-error`.

**Attacked.** After a loss in a close, in a rename, or of another descriptor's write, one fsync failed and the next saved the stores. With a second
mapping, every fsync failed, as above.
