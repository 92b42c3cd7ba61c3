# A snapshot's own URL mounted writable

**Found by** an independent test of the operator's tools.

**How it showed.** A mount of `URL/snapshot/ID` took writes, and `URL@NAME` then showed them.

**Cause.** A snapshot is a volume of its own, and only an `@` in the URL made a mount read-only.

**Fix.** No mount or command joins a volume by such a URL. This is a refusal.

**Test.** `snapshots-own-url-mounts-writable`.
