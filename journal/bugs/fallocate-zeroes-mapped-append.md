# Extending a mapped file zeroed another mount's append

**Found by** the first hunt, at ae38934.

**How it showed.** One mount appended and synced. Another extended the file with `fallocate` and stored into the same page, and the appended
bytes became zeros. A wider case showed the same for `ftruncate` and for writes.

**Cause.** Between a commit and its alert, a page can be read with bytes that lie beyond the kernel's size. When a call extends the file,
Linux 7.3 zeros that part in place. And only the zeros at the very end of a page were known as padding, so a store behind the append brought
those before it along.

**Fix.** Only bytes that differ from [the page's twin](mapping-overwrites-other-mounts-bytes.md) are stores. The daemon also tracks the
least size that the kernel can have. A zero beyond it is no store, and pages that were given bytes there are dropped as soon as the kernel
has the size, before any `stat` or lock shows it.

**Cost.** A zero that a program stores over another mount's append, in the moment before this mount's kernel has that append's size, is
taken for the kernel's. After a `fallocate` that extends a file which is open for reading, the next `stat` makes a call of the daemon's own.

**Test.** `fallocate-zeroes-mapped-append`, `extending-zeroes-mapped-append`.

**Attacked.** With appends, writes, `ftruncate` and `fallocate` that extend a mapped file, stores of zeros into the new bytes, and racing
`stat`s, faults, drops and `chmod`s. That [lost stores on one mount](stat-drops-mapped-zeros.md), which is fixed.
