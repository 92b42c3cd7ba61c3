# Under a daemon in a container, a `link` to a new file stalled for 9 s

**Found by** a developer who was working on related bugs, and first recorded in a348e050.

**How it showed.** This mount had made the file, and another had then changed its mode.

**Cause.** The daemon could not see that the maker had taken the reply to its CREATE. It waited for the directory's lock as proof, which the `link` held.

**Fix.** The kernel takes those attributes before it gives out the handle. So a write or a close with that handle is proof.

**Cost.** One look in the table of handles for each write and close.

**What is left.** The reply to a SETATTR has no such proof, so `fsetxattr` can still stall (`unseen-makers-file-stalls-calls`, [mended since](unproved-reply-stalls-the-locks-next-holder.md)). A call of the daemon's own after
each SETATTR would race with the other mount, and keep the mount busy at an unmount. A `chmod` could wait for the other mounts [as a `chown` does](unseen-root-is-taken-to-have-capabilities.md),
but that would slow a common call on every volume. Neither was built.

**Test.** `unseen-makers-file-stalls-link`.

**Attacked.** Links to new files, closed or open and never written, were quick under a container's daemon, with privilege or without, and showed the right size and mode.
