# The daemon guessed at the rights of callers that it could not see

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 0119eaac.

**How it showed.** Under a daemon in a container, after another mount's `chown`, user 0 without capabilities could still `fchmod` the file, and root of a user
namespace could win a race to touch it. A caller with `CAP_FOWNER`, or a member of the group, was refused once. Under any daemon, so was the new owner.

**Cause.** The kernel checks `fchmod`, `fchown` and `futimens` by the owner that it has cached (`setattr_prepare`, `may_setattr`). It neither fetches that first
nor makes the call again after `ESTALE`. The requests of those who should and should not pass were then the same, and the daemon guessed.

**Fix.** The kernel decides, by the present owner. A change of owner or group now waits for a round, in which each mount that has the inode open makes a SETATTR of its own
on it. That outlasts every earlier check. Where a kernel may still have gone by an old owner, nobody gets the benefit of the doubt, not even user 0.

**Cost.** The protocol's version is 13. A `chown` of an inode that another mount may have seen waits for that round, up to 1.6 s if a mount has stalled, and ends its batch, so that
`chown -R` makes more PUTs. With four mounts on a busy machine, one of 2,000 directories took 3 to 5 s instead of 1.8. A round waits up to 250 ms for the lock of a file
that is being written. Under a daemon in a container, root can get `ESTALE` from a call on a descriptor that meets another mount's `chown`. And its first move of another user's directory
to a new parent is [referred to the kernel](sticky-directory-yields-to-repeated-calls.md), which can take 25 ms.

**Test.** `unseen-root-is-taken-to-have-capabilities`, `unseen-root-misses-a-change-of-owner`, `unseen-namespace-root-races-to-touch-a-file`,
`unseen-capability-refused-after-chown`, `former-owner-cannot-touch` and `new-owner-cannot-use-a-descriptor`. `unseen-root-moves-busy-directories` guards the real root.

**Attacked.** Root ran `tar x`, `cp -a`, `rsync -a`, `chown -R`, `mv` and `rm -r` under a container's daemon, beside readers and `chown -R` on two other mounts, without an error.
A `chown` beside `fsync`s, a stalled reader or an outage did no harm. But root was [refused after a `chown` that its mount had missed](unseen-root-refused-after-a-missed-chown.md), and it gets `ESTALE`
in a race with repeated changes (`unseen-root-loses-races`, [since fixed](unseen-root-loses-races.md)). The kernel starts a call again only once, and to trust the second try would bring this bug back.
