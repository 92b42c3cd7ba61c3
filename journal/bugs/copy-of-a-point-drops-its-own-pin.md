# A copy of a point deleted its own pin

**Found by** a tester of the fixes to cleanup. It was new in 6b2bfe45.

**How it showed.** `tarn copy URL@TIME` failed for good if it took over 20 s, and its point had left the history by then.

**Cause.** A renewal took a point's pin that had never been rewritten for one that a late request had brought back. But a copy never rewrites its pin before the first renewal.

**Fix.** A hold knows whether it rewrote its pin before the check, and only then draws that conclusion. An heir of a point's mount made the same assumption, and no longer does. A pin that is taken again now keeps its target's bits, so a repeated copy still replaces it.

**Test.** `copy-of-a-point-drops-its-own-pin`.
