# An upgrade dropped a finished read into a mapping

**Found by** a developer, with `tests/reproducers/run --upgrades`.

**How it showed.** A direct read filled pages that the kernel had dropped. After an upgrade, the file's `fsync` succeeded without those bytes.

**Cause.** The daemon [holds such pages](direct-read-into-mapping-lost.md), and looks at them only when the file is next used. They ended with it.

**Fix.** A drain first stages what they hold.

**Cost.** An upgrade compares each held page once.

**What is left.** A read that is still under way when the drain begins.

**Test.** `upgrade-drops-a-finished-read-into-a-mapping`.

**Undone**, with its case, together with [the holding of pages](direct-read-into-mapping-lost.md) that it completed. The loss is again part of `unseen-read-into-mapping-lost`.
