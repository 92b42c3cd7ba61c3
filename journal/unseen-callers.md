# A caller that the daemon cannot see may only read

## The problem

The kernel puts the id 0 in every request from outside the daemon's pid namespace. The daemon then cannot tell such callers
apart, read their calls, or look up their groups and capabilities. At a8b8603e it served them all the same, by fallbacks: calls
were sent back to the kernel with `ESTALE` and inodes reserved for their second try ([who checks permissions](who-checks-permissions.md)),
and one table held every such caller's lookups ([renaming](renaming.md)). Each fallback had its own races. The mode had 76
reproducers, of which 26 still failed, and it raised no inotify events without saying so.

## The options

| Option | What it would leave |
| --- | --- |
| Mend each case | No fix was known for most, since two different calls send the very same requests. |
| Trust user 0 | It ends four needless `ESTALE`s, and reopens the races in which a root without capabilities changes a stranger's file. |
| Refuse to mount in a pid namespace | The daemon cannot know at mount time where its callers will be, and one container for both is sound. |
| **Refuse changes and locks from id 0** | Reads only. Chosen: every platform has `hostPID` or a shared namespace, and the refusal is immediate and loud. |

The rule is `Dispatcher::admit`, ahead of every request. It never refuses a write-back, FLUSH, FSYNC, RELEASE or unlock. The kernel
sends write-backs and releases with id 0 for everybody, and the others only finish what a seen caller began.

With the mode went the referrals, the reservations, the sending back of calls with `ESTALE`, and the shared table of lookups. A seen caller can still have rights
that `/proc` does not show: a worker of io_uring with lent credentials, or anybody but root if `/proc` is another pid namespace's. Where the kernel's verdict cannot stand, such a call is
now refused (`call-that-cannot-be-judged-is-refused`). Keeping the fallbacks for those callers would have kept all their races.

## What we guessed wrong

**We took all 26 open cases for the mode's own.** A daemon that sees its callers but may not trace them (no `CAP_SYS_PTRACE`, or no root
under Yama) cannot read their calls either. So we ran the cases on a8b8603e with that daemon in place of the container, leaving out the 14 in which root
is sent back for its permissions. Of the 22 open ones that ran, 13 failed in the same way. Those, and the guards of fixed bugs that such a daemon can meet,
are now in `untraced-callers`. The journal has their stories under `unseen`. Two are about reads, and stay. Twelve seemed to go with the mode, but one of those is a race that had held by luck.
It failed in six runs of six on a second look, and is open again as `untraced-fstat-fails-in-a-moved-directory`.

**We thought that a refused write changes nothing.** Through a descriptor with `O_WRONLY` and `O_DSYNC` that was sent out of the namespace, the kernel
copies the bytes into its pages before it asks, and a mapping went on showing them. The refusal now drops those pages.

## What the kernel does without asking

It grants locks on directories by itself. And it reports success for a `rename` whose two names lead to one inode, before it checks anything. So
an unseen caller's `rename` returned 0, having changed nothing, if another mount made the very same rename between its two lookups. A loop met that within a second,
and a program that claims a job by renaming it would have been its second winner.

A rename's lookup is the same request as a reader's, but the rename holds the directory's lock. So a file that unseen callers have had under another name is shown only once a lookup
of our own has got that lock. Otherwise the call gets `ESTALE`, and the kernel starts it again (`namespace/unseen_renames.rs`). Refusing once for each move, with no look at the lock, would let a reader use the refusal up.
Our first version took a file that had moved back meanwhile for one with two hard links.

The price is that a reader can meet two refusals. While another mount renamed a file to and fro without a pause, two readers had no error in 7,360 tries. With a third thread trying
to rename it too, 12 of 1,360 reads gave `ESTALE`.
