# An export exposed a private volume

**Found by** the first hunt, at ae38934.

**How it showed.** While root exported a volume whose root directory had mode 0700, another user read its files.

**Cause.** The root's children were moved into the target with their final modes, and the target got its own last of all.

**Fix.** The export first takes the target for itself, with mode 0700, and gives it the root's owner and mode at the end. If it
fails before it has published anything, it puts both back. If the target cannot be made private and the volume's root keeps
anybody out, it refuses before it copies.

**Cost.** A private volume cannot be exported straight into another user's directory, nor to a filesystem that refuses `chmod`.

**Test.** `export-exposes-a-private-volume`.

**Attacked.** A user's link in the target's path [won them a directory of root's](roots-link-leads-through-a-users.md).
