# The disk cache is one file with no index

**The problem.** The cache must be bounded, cost nothing at start, survive being killed or scribbled
on, and work when several mounts are given the same directory, as workers that host many
workspaces will be.

**Options.** These were weighed on paper; only the last was built.
- *A file for each span.* Knowing the total means scanning the directory at start, 65,000 entries for
  2 GB, and two mounts that each keep to the bound together exceed it.
- *A log with an index in memory.* Fast, but the index must be rebuilt or saved, and sharing needs
  locks that a paused process would hold for ever.
- *A set-associative table in one sparse file.* A span's name picks a set of eight slots, and a read
  of 256 bytes says what they hold. Opening is one `open`. The file cannot outgrow its slots.

[Forks have since come to share it](shared-templates.md) across tenants, and take turns to fetch.

**Why it needs no locks.** Each tag has a checksum over the span's name and bytes, so a slot that a
crash or another process has torn is a miss. Above that, every frame is checked again as it is read.
Checksums do not stop forgery, so the file is used only if it is a plain file with one link, owned by
this user and closed to others.

**What it gives up.** Replacement is within a set, not over the whole cache. It went by age alone, until
[one large reader emptied it for everybody](packed-workers.md#a-neighbour-that-reads-everything). A small object
takes a whole 32 KiB slot, though only its own blocks on disk. Mounts that share a directory with
different sizes disagree on the layout and evict each other.

**A bug that a test found.** Filling the file with `0xff` left every slot looking most recently used
for ever, so each set had one working slot and the cache never recovered. Implausible tags now count
as empty.

Writes go through a bounded queue to a blocking thread and are dropped when it is full, and a read
that takes 250 ms is given up, so a slow disk costs hits and holds nobody up.
