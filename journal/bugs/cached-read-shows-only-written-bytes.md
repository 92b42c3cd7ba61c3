# A cached mount's reads gave wrong bytes (withdrawn)

**Found by** CI, for the first case, and an independent hunt through e47d27c6.

**How it showed.**

| Case | On a mount with `--cached` |
| --- | --- |
| `cached-read-shows-only-written-bytes` | A `read` gave zeros that nobody had written, in 2 runs of 12. |
| `cached-readers-old-descriptor-mixes-commits-at-every-change`, `lapse-splices-two-versions-for-a-cached-reader` | A reader got parts of two versions. |
| `forced-unmount-leaves-a-warm-files-mapping-stale`, `outage-kills-a-program-whose-library-was-warm` | A mapping of a file that had been read stayed stale, or killed its program in an outage. |
| `plain-read-on-a-cached-mount-counts-as-a-writable-mapping` | A stall held up other mounts' writes, and a restart ended a run that had nothing unsaved. |

**Cause.** A `read` through the kernel's pages sends no request, so the daemon could not order it with a change of size. It had also taken each READ for a sign that a file is mapped, or has shown unsaved bytes.

**Fix.** None: [the option was withdrawn](../withdrawing-cached-mounts.md). Every `read` asks the daemon.

**Test.** On plain mounts: `read-shows-only-written-bytes`, `lapse-splices-nothing-for-a-second-reader` and `read-is-not-taken-for-a-writable-mapping`.
