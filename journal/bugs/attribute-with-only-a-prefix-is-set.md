# An attribute with only a prefix for a name could be set

**Found by** a tester, as a lead.

**How it showed.** `setxattr` accepted the name `user.`, for which ext4 gives `EINVAL`.

**Cause.** The kernel leaves that check to FUSE's daemon, which looked only at the prefix.

**Fix.** It gives `EINVAL`. Such an attribute that is already stored can still be read and removed.

**Cost.** None.

**Test.** `attribute-with-only-a-prefix-is-set`.
