# Another program's fsync let a mapping's stores be committed without the writes before them

**How it showed.** A program's write was thrown away, and another program synced the file through a read-only descriptor. The first, which had been told nothing,
then stored a mark to its mapping to say that the write was there. The mark was committed.

**Cause.** Pages were [taken again after any fsync had reported the loss](stores-refused-until-each-mapper-syncs.md), since they might be those of the program that had been told.
That went even for a program that could not have stored to them.

**Fix.** Pages that come through a handle with lost writes are taken only if the loss has been reported, and some handle that can have stored has no lost writes left to hear of.

**Cost.** A program that syncs through a descriptor that cannot be mapped for writing must also sync its mapping once before its stores are taken again.

**Test.** `bystanders-fsync-lets-stores-follow-lost-writes`. `stores-refused-until-each-mapper-syncs` guards the other side.
