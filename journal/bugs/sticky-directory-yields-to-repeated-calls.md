# A call that was sent back to the kernel could be checked against the old owner again

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 0119eaac.

**How it showed.** Root of a user namespace sent several renames at once through io_uring. In a sticky directory, they moved a directory that
another mount had just given to root, 93 times in 100. And a user with a hidden `CAP_FOWNER` always got `ESTALE` from the first removal of what had been theirs.

**Cause.** Once [a call had been referred to the kernel](sticky-directory-race-across-mounts.md), the next one on that inode was trusted. But the kernel
can keep the old owner, by a cached name or a discarded lookup. The daemon allowed for that only if the old owner was the caller's own id, and then by
using up the call's one retry.

**Fix.** A referral stands only once the kernel is known to have the inode's attributes, whoever the caller is (`fuse/src/permissions/referrals.rs`).
That refresh may need a lock which the caller holds, so it goes on after the reply, and lookups of the name wait for it. The reply itself
waits until the kernel's cached name has expired, so that no later call can do without a lookup.

**Cost.** A referred call on a directory can take about 25 ms longer. Each lookup looks at one list, which is nearly always empty.

**Test.** `sticky-directory-yields-to-repeated-calls` and `sticky-removal-gives-estale`.

**Attacked.** A hundred referred removals and moves, beside lookups of their names and other moves, all succeeded within 20 ms. But a referral ends with any change
of the inode's change time, so removing a file that is being written gives `ESTALE` (`unseen-capability-cannot-remove-a-busy-file`, [since fixed](unseen-capability-cannot-remove-a-busy-file.md)).
