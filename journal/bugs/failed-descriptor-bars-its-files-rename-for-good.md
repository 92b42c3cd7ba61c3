# A failed descriptor barred its file's rename for good

**Found by** a tester of the core.

**How it showed.** While a server keeps a descriptor that a kill has failed, its log cannot be renamed, even after sync FILE or a fresh save.

**Cause.** The check for refused pages also failed for any handle that a kill had failed.

**Fix.** The file's entry in the record of losses alone decides.

**Cost.** None.

**Test.** `failed-descriptor-bars-its-files-rename-for-good`.

**Changed test.** `a_descriptor_that_has_lost_writes_fails_for_good_and_the_others_notice_nothing` required the rename to fail after an fsync had reported the loss, which was this bug. It now requires that before the fsync.
