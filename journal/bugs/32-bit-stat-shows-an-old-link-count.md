# A 32-bit stat showed an old link count

**Found by** a review of the design.

**How it showed.** A 32-bit program's stat of a directory shows the link count from before another mount's mkdir.

**Cause.** A call whose number was not that of a 64-bit `stat` was taken for a check of permissions, which needs no lease on the directory's names.

**Fix.** A number is no evidence if the thread's stack lies within 4 GiB. A wrong guess then costs only that lease. The other questions about a call still go by its number alone.

**Cost.** Without root, a 32-bit program's walk of a path takes more leases.

**Test.** `32-bit-stat-shows-an-old-link-count`.
