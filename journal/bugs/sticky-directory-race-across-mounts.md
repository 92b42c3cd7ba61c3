# Permissions were checked against what another mount had since changed

**Found by** the first hunt, at ae38934.

**How it showed.** In a sticky directory, a user replaced or removed root's new files in half of all races. A former owner made root's
file set-user-id with `fchmod`, and a user gave a file to a group that they were not in. A directory still changed after `chmod` had closed it.

**Cause.** Only the kernel checked, by its own copy of each mode and owner, and for the inode that its lookup had found. The transaction
that followed did not know its caller.

**Fix.** Each transaction asks its caller's `Permissions` about the values that it has read (`fuse/src/permissions.rs`). The daemon
[cannot see every caller's rights](../who-checks-permissions.md), and any user can hide behind io_uring, so such callers can be neither
refused nor trusted. So the daemon records which modes and owners the kernel may have gone by. If those are the true ones, the kernel's verdict
stands. If not, the daemon applies Linux's rule to what `/proc` shows. If that refuses a caller who may have more, the kernel is given the
true values and `ESTALE`, and checks the call again. An `open` or a `truncate` is not checked twice:
as on a local disk, it goes by a mode that was read during the call.

**Cost.** A few reads of `/proc` after another mount's change, and for a removal from a sticky directory of somebody else's file. A caller whose
right is hidden from the daemon then pays for the call twice. The kernel does not repeat a call on a descriptor, so such a caller's first `fchmod`,
`fchown` or `futimens` can fail if another mount has changed the owner since the open. Its request is the same as that of a
namespace's root whose power covers only the old owner (`unseen-capability-refused-after-chown`, [since fixed](unseen-root-is-taken-to-have-capabilities.md)). No format or protocol changed.

**Test.** `sticky-directory-race-across-mounts`, `former-owner-makes-set-uid-root-file`, `set-gid-for-a-foreign-group` and
`closed-directory-still-changes`. `posix/access.rs` and `posix/permissions.rs` have the callers that the daemon cannot see.

**Attacked.** Some 12,000 random calls were compared with a local disk, each after another mount's change of owners and modes: six kinds of caller, by path,
by descriptor, through io_uring and as 32-bit calls, with the daemon in and out of a container. So were `tar`, `rsync`, `cp -a`, `su`, set-user-id programs and
overlayfs, and pjdfstest passed. That found [a hole in referrals](sticky-directory-yields-to-repeated-calls.md), [one for times](unseen-namespace-root-touches-a-lost-file.md)
and [needless refusals](former-owner-cannot-bind.md). One hole was left open: a hidden user 0 without capabilities sends the same request as the real root, so
to refuse it would refuse root's `fchmod` after every `chown` on another mount (`unseen-root-is-taken-to-have-capabilities`, [since fixed](unseen-root-is-taken-to-have-capabilities.md)).
