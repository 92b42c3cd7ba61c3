# After 65,536 rewrites, two rewrites mixed

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 5826feac.

**How it showed.** A rewrite stayed uncommitted while another mount rewrote the file exactly 65,536 times. Its commit kept the tail of the last of those.

**Cause.** A file's version counts rewrites in 16 bits, so the last one passed for plain writes, which outlast a truncation. Its extents do not tell the two apart.

**Fix.** The count carries over into the attributes' device number, which a regular file does not use and the kernel ignores. That makes 48 bits, and leaves the version's random half to the caches.

**Cost.** A field of the format has a second meaning. Older values need no conversion, and older builds keep the field as they find it.

**Test.** `rewrite-count-wraps`.

**Attacked.** After 65,540 rewrites, `st_rdev` was 0 on both mounts and in an export, and fsck found the volume sound. The build before the fix checked, mounted, read and rewrote it.
