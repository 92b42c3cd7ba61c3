# A detach broke the readers of a snapshot

**Found by** a tester of cleanup, at f13bc70f.

**How it showed.** With no fault. After a detach, a mount of the fork's snapshot with read-only keys gave `EIO` for good, and an export failed.

**Cause.** When an ancestor lacked an object, the store read the head again, but heeded only `adopted`, which a snapshot never has.

**Fix.** It also follows a change of the ancestors.

**Test.** `detach-breaks-the-readers-of-a-snapshot`.
