# A write behind a cut is published empty

**Found by** the author of [the register of unsaved writes](../register-of-unsaved-writes.md#what-is-left).

**How it showed.** Another mount's rename put an empty file in place of a saved one, though a write to it had returned on a mount that was cut off.

**Cause.** A write does not wait for its notice to reach the steward.

**Test.** `write-behind-a-cut-is-published-empty`.

**Since fixed** by [the marks](../marks-of-unsaved-writes.md).
