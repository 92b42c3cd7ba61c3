# Under a daemon that could not see them, two of root's programs lost races on one inode

**Found by** the attack on [the fix for one program](unseen-root-loses-races.md), which had caused it.

**How it showed.** Another mount kept changing a file's owner, while two of root's programs called `chmod` or `chown` on it. Within a second one got `ESTALE`.

**Cause.** The inode was kept for a call's second try only until the next call by that user. That could be the other program's, since all such callers send the same requests.

**Fix.** It is kept until that user's calls on it pause for about 40 ms, and for about 300 ms at most, as before (`fuse/src/permissions/reservations.rs`). A `chown` has to let go of it in order to tell the other mounts.
So it then reserves the inode again, before it reads the attributes for its reply (`Check::yield_during`).

**Cost.** After a call that has been sent back, other mounts wait about 40 ms longer for its inodes, or the whole 300 ms if that user keeps changing them. Such a `chown` makes one more request to the steward.
No format or protocol changed.

**What is left.** No rule can tell whose call has ended, so a second try still fails if its program gets no processor during that pause. It always did after 300 ms.

**Test.** `two-unseen-roots-lose-races` and `two-unseen-roots-lose-races-to-chown`.

**Attacked.** Six programs on two such mounts called `chmod`, `chown` and `utime` on one file, beside a third mount's `chown`, `stat` and appends. None of 27,000 calls failed, where 174 of 9,400 had, and none took over 0.1 s. The third mount's `chown` and `stat` ran at half their earlier rate.
