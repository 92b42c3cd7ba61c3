# A waiting `ftruncate` kept a mapping stale

**Found by** the first hunt, at ae38934.

**How it showed.** A mapping on a healthy mount showed old bytes after another mount's close, while an `ftruncate` there waited behind a
slow upload.

**Cause.** An alert waited for every SETATTR under way to be answered before it dropped any page, and a close waits for an alert for only a
few seconds.

**Fix.** The old pages are dropped before that wait too.

**Cost.** None.

**Test.** `slow-truncate-leaves-mapping-stale`.

**Attacked.** The mapping was fresh beside a `truncate` by name, `fallocate`, `fchmod`, `futimens` and a write, and when it had a dirty page.
