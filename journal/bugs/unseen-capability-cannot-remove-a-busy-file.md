# A file that was being written could not be removed with a capability that the daemon cannot see

**Found by** a developer who was working on related bugs, and first recorded in 16b257ec.

**How it showed.** Under a daemon in a container, a user with `CAP_FOWNER` got `ESTALE` from removing such a file in a sticky directory.

**Cause.** The call is [referred to the kernel](sticky-directory-yields-to-repeated-calls.md). That one's second verdict stood only while the inode's change
time stayed the same, and every commit sets it.

**Fix.** What matters is what the kernel has been shown. A referral stands until a lookup or a rename gives the kernel another inode at that name, or a
reply gives it another mode or owner for the inode (`fuse/src/permissions/referrals.rs`).

**Cost.** Each lookup looks at one more table, which is nearly always empty.

**Test.** `unseen-capability-cannot-remove-a-busy-file`.

**Attacked.** Three processes of one user raced to move a name in a sticky directory, which another mount kept swapping with another user's. In some 12,000 moves of files and directories,
under both kinds of daemon, none got the other user's. A name that is replaced between a call's two tries gives `ESTALE`, to root too (`unseen-root-loses-races`, [since fixed](unseen-root-loses-races.md)).
