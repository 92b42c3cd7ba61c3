# A lapsed mount refused root's changes with `ESTALE`, under a daemon that could not see it

**Found by** a developer who was working on related bugs, and first recorded in 49e4113c.

**How it showed.** Another mount kept changing a directory's owner. On the lapsed mount, root's `mkdir` in it sometimes gave `ESTALE`, and not `EIO`.

**Cause.** A call's permissions are checked before it writes, and so before the lapse is noticed. It was [sent back](unseen-root-loses-races.md), and a lapsed mount can keep no inode for the second try.

**Fix.** A lapsed mount sends no call back over its permissions, but gives `EIO` at once (`Check::end` in `fuse/src/permissions.rs`).

**Cost.** Such a call gives `EIO` even if its second try would have been refused with `EACCES`. No format or protocol changed.

**Test.** `lapsed-mount-refuses-unseen-root-with-estale`.

**Attacked.** Somebody else read the change, and ran its case three times. Nothing else was tried.
