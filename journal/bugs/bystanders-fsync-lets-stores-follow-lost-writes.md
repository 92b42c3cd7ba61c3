# Another program's fsync let a mapping's stores be committed without the writes before them

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 014c7a58.

**How it showed.** A program's write was thrown away, and another program synced the file through a read-only descriptor. The first, which had been told nothing,
then stored a mark to its mapping to say that the write was there. The mark was committed.

**Cause.** Pages were [taken again after any fsync had reported the loss](stores-refused-until-each-mapper-syncs.md), since they might be those of the program that had been told.
That went even for a program that could not have stored to them.

**Fix.** Pages that come through a handle with lost writes are taken only if some handle that can have stored may have lost writes too, and its own fsync has reported the latest loss.

**Cost.** A program that lost none of the writes can have its stores refused until it has synced its mapping once.

**Test.** `bystanders-fsync-lets-stores-follow-lost-writes`. `stores-refused-until-each-mapper-syncs` guards the other side.

**Attacked.** At first any descriptor that was open for reading and writing let the stores through, even one that had been opened after the loss
(`writable-bystander-lets-stores-follow-lost-writes`, fixed by the rule above). A second mapper's stores are taken again after one `fsync` or `msync` has failed.
