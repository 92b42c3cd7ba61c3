# `syncfs` failed for good beside a failed descriptor

**Found by** a tester of the core.

**How it showed.** After a kill with --restart, every syncfs gives EIO for as long as any program keeps a failed descriptor open.

**Cause.** It passed on the error that each writable handle's close would give, which a kill or a lapse makes permanent.

**Fix.** It leaves such handles to the record of losses, which knows who has been told.

**Cost.** None.

**Test.** `syncfs-fails-for-good-beside-a-failed-descriptor`.
