# How is a fork's work brought back?

**The problem.** Agents each get a fork, and nothing compared or merged two. Git could bring back what was committed, with both mounted. Untracked files, modes and build outputs had no way back.

**The decision.** `tarn merge` is a three-way merge of paths. It reads the fork from the store, and changes the target through its mount, as `tarn restore` does (`volume/src/merge.rs`). No daemon and no protocol knows of it.

## Comparing relatives

A fork and its parent both number writers and epochs on from the same place. So two siblings that take the same steps have the same inode numbers, chunk ids and names of runs, with different contents.
Only those from before they parted count as the same (`lineage.rs`), and files that both have written are compared by a digest of their bytes.

The changed inodes are those of the runs that only one side has. A compaction replaces every run, so the comparison goes through the two points of the histories that share the most (`diff/suspects.rs`).

## The base of the first merge

It is the runs in the fork's pin. My first plan stopped there, and was wrong: a fork that cannot ask a steward for a checkpoint takes its parent's last batches from the lanes, and the pin lacks them. A merge would have taken those for the
fork's work, and brought back a file that the parent had removed since. Such a fork now stores those changes in one more object, beside its first checkpoint.

## The base of later merges

These were weighed, and only the last was built.

| Where | Why not |
| --- | --- |
| A hidden snapshot of the fork, named in its head | Only a steward may change a mounted fork's head. One base for all paths would count what was left out as merged. It keeps dead bytes, and adds a dozen requests. |
| An attribute or a file in the target's tree | It alone would follow a rollback exactly. But it shows in `git status` or in every diff, needs the right to write the root, and outlives thousands of forks. |
| **Digests by path, in an object under the fork** | It pins nothing, and goes with the fork. It cannot tell which merges a rollback has undone, so after one it counts only where the target has just that version. |

That weaker kind of entry also serves a kill: each version is *offered* in the record before it is put in place.

## Both directions

Each direction first had a base of its own, on the guess that a file which had come the other way could at worst be a conflict. But it counted as the receiver's own work. After a fork had been brought up to date,
merging it back deleted a file that the parent had restored, brought back one that the parent had removed, and undid a reversal, all with status 0. The random histories had gone only one way.

| Option | Outcome |
| --- | --- |
| A merge also writes the other direction's record | Not built. A kill can come between the two writes, and a rollback of the receiver would then undo the giver's work. |
| Only skip what the source has received and left alone | Not built. A received file that is then edited stays a false conflict, and one that is removed is missed. |
| **Read both records, and number the merges** | Chosen. The later of the two versions is the base. Its rule for kills and rollbacks is the mirror of the first: an offered version is the base if the *source* has it. |

The source must be no older than the records, or it would seem to have taken back what they say. So every merge but a pair's first reads the source's head and lanes twice. That was not timed.

## Saves that are made meanwhile

| Way | Why not |
| --- | --- |
| Look, and then rename over | A save between the two is lost, and `stat` does not show another mount's uncommitted writes at all. |
| A conditional rename in the daemon | It would be exact for commits, but adds a request to the kernel's interface, and does no better for a descriptor that is open and idle. |
| **Exchange, and then look at what came out** | A program can see the fork's file for about one PUT before the save is put back. If it saves to that too, both are kept. |

What came out is first linked, since a link has every mount commit its writes to the file. An `fsync` would too, but waits for the store and uses up the report of a loss.

## Times

Keeping the fork's times, as a restore does, gives wrong builds: a source that the fork edited at noon is older than what the target built at one. The present time in any order could make a stale output look fresh. So copies get the present time, in the fork's order.

## Speed

[The figures](figures-before-0.2.0.md#comparing-and-merging) are from an idle machine, with a store at 20 to 80 ms. The nine merges took 1.57, 1.76, 1.76, 1.78, 1.86 and 1.97 s, and 1.67, 1.88 and 1.92 s after a compaction of the fork.
The rest here is rough: single runs on three cores of a busy machine.

| Step | Before | After |
| --- | --- | --- |
| A command joins the batch that it has begun. The daemon had remembered it as no member, so each close waited for a PUT, in a restore too. Both runs were traced, with 100 files of 60,000. | 5.7 s | 2.8 s |
| The check that the mount is of that volume runs as a task, before the copies fill the lanes, and two heads are read at once. These were not timed by themselves. | | |

**What is left.** The 100 files are spread so evenly that the index's 31 MB are fetched whole, once by the command and once by the mount. A large merge is bound by its calls through the mount, since the copies are made on one thread:
15,792 paths, from a `node_modules` and a moved directory of Django, took 16 s as an ordinary user, and removing 5,817 took 10 s.
