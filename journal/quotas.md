# Quotas

A platform must be able to stop one workspace from filling its bucket. The difficulty is that up to 25 mounts change a volume without
asking anybody, that any of them may die at any moment, and that a user who has hit the limit expects `rm` to help at once.

## Where the count comes from

Only the last of these was built, so the others have reasons and no numbers.

- **The head's totals**, which `df` already showed. They are compressed bytes, include garbage until the next compaction, and count inodes only
  at a compaction. A user could neither predict them nor lower them.
- **The steward grants budgets**, as Lustre's quota master does. That gives the smallest overshoot. But it needs new messages, a recall of unused budget, and a
  count that a new steward must rebuild, which is a second lease protocol.
- **Each checkpoint works out the difference.** That costs writers nothing, but the checkpoint must read every changed inode's old value, and the count is ten seconds
  old. Deleting would take that long to help, and one mount could overshoot by gigabytes.
- **A tally for each seat**, as a directory has for its link count. The transaction that changes a file also changes its own seat's tally, which takes no lease.

With tallies the count is in the same batch as the change. Whatever survives a crash, a suspension or a fork is therefore counted exactly, and the steward
has no part in it. The simulator runs 100 of its random fault plans with a quota, and requires that no compaction finds the count wrong.

A volume without a quota keeps no tallies. Each create, removal, write and commit there looks up one key, which sorts before every run and so needs no block.
The price is that a first quota needs a count. Compactions read every inode anyway, so each compaction now stores whatever the tallies do not explain. The same
step repairs the count after an older build has written. The keys are extended attributes of inode 0, since an older `fsck` would call a new kind of key damage.

## Refusing the write, and not the close

A file's bytes are committed at its close, which would be the easy place to check. But many programs ignore what `close` returns, and one that had written
30 GB would have uploaded it all by then. So each write is charged before it is staged. The charge is the growth that the commit would cause, which lets a full
volume's files be rewritten. It is worked out from the file's size and `allocated` alone, and so is too high for an overwrite in a sparse file.

With only that, 25 mounts that each wrote one huge file would each have been allowed all the free room, since none sees another's staged writes. A mount therefore stores
the sum of its charges whenever that has grown by a thousandth of the quota. That *reservation* names its writer and is void once the writer has gone, as a lock is, so
nobody has to clean up after a crash. The same charge covers an open file that has lost its name, which could otherwise have grown without bound.

Three mounts that each ran `dd` into a volume of 1 GB, at about 690 MB/s between them, overshot by 66, 71 and 59 MB. That is the tenth of a second that a
reservation takes to reach the others.

## Truncations

A truncation should free its room at once, the rewrite that it may begin should fit, and the quota should hold. Not all three can hold.

**First, the call chose** ([the story](bugs/rewrite-finds-its-room-taken.md), and the code at a8b8603e). `ftruncate` lent its room before its commit, and `O_TRUNC` promised it to the
file until the close. Lending let a crash store 16 MiB under a quota of 10, and promising meant that `server > huge.log` freed nothing. Lending also needed a rule for growing back, a leeway, a second
figure in each reservation, and a mode for volumes that were "far over", which itself emptied sparse copies. Four cases stayed open, and no patch could close them.

**Now only a commit frees room.** A file's charge only grows between its commits, so a truncation needs no accounting at all. That is sound only with the write token. Without it, two mounts can each
use the room of one file's old bytes, in different places, and double the file.

The pure rule has one bad outcome. A shell commits its truncation before it writes, so on a volume that is over its limit, `echo text > file` would empty the file and then fail. Mounts
overshoot whenever they fill a volume together, so that state is the usual one for a full volume. Three ways out were weighed, by reasoning alone:

- **Let the file grow back to the volume's level at that commit.** Another mount can take the free room at the same moment, so each race raises the level. That is what "far over" was there to stop.
- **Keep only the part that is over the limit.** It ratchets in the same way, since some room is free while some is kept.
- **Keep all of it if the volume is over its limit, and otherwise none.** This was built. Over the limit no room is free, so there is nothing to race for. Under it, a race overshoots once, as any writes can.
  The price is that a truncation on such a volume frees nothing until its descriptor is closed. Removing the file does.

## Files without a name

Those that are still held count once, whoever holds them. Reservations listed them at first, and now [the steward keeps track](bugs/thousands-of-nameless-files-count-twice.md).

## Older builds

A volume made by 4370cc6 took a quota, and 4370cc6 then mounted, wrote, checked, collected and exported it. The build from just before quotas also worked beside a
new one, as steward and as member. Each time `tarn fsck` reported the 2 MiB that the older build had written without counting, and `tarn gc` corrected the count.
