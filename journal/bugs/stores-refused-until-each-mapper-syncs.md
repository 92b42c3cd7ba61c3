# After one loss, a mapping's stores were refused until every other mapper had synced

**Found by** a developer who was working on related bugs, and first recorded in ffe44331.

**How it showed.** A file had lost writes. A program that stored to its mapping before every fsync got `EIO` from each, for as long as another had the file mapped and made no fsync.

**Cause.** A handle that has lost writes refuses more until an fsync through it has said so. That went for written-back pages too, which come through whichever handle was mapped last.

**Fix.** Pages are refused only until the fsync of any program that can have stored, and may have lost writes, has reported the file's loss. The other handle's own `write`, close and next fsync still fail.

**Cost.** Stores by a program that has not been told yet can then be committed without its earlier ones.

**Test.** `stores-refused-until-each-mapper-syncs`.

**Attacked.** An fsync through a read-only descriptor [let the stores through too](bystanders-fsync-lets-stores-follow-lost-writes.md), which is fixed.
