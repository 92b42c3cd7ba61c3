# A truncation during a stall hid the loss that it caused

**Found by** a tester of the core.

**How it showed.** During a stall of 3 s another mount extended the file, and its rename then replaced a saved file with zeros.

**Cause.** A loss was of the versions up to the next truncation, of any size. But a truncation is just what loses such writes.

**Fix.** The top 12 bits of a version count the commits that wrote the file afresh, and only those end a loss.

**Cost.** A rewrite by a daemon of f13bc70f does not end a loss, so that takes `sync FILE`.

**Test.** `truncation-during-a-stall-hides-the-loss-it-causes`.
