# What needs level 3?

**Decision.** Only client-side encryption. A plain volume is made at level 2 and stays there until somebody raises it, so release 0.2.0 shares it, and either release takes over the other's mounts.

## The problem

Six hours of work had been written as if level 2 were not yet released. Then 0.2.0 was, from the commit before that work. So whatever had been added to level 2 since was something that a released daemon might misread.

## The audit

It went through the difference of every crate between the two, and of the golden files, of which one had changed.

| What had changed | What 0.2.0 makes of it | Outcome |
| --- | --- | --- |
| An encrypted volume's head, frames, pins and terms | It refuses the head's format, and so meets nothing else. | Level 3, from the volume's creation. |
| The editor of a database in WAL mode, among a file's locks | It takes that for a lock, and excludes other mounts only as it locks. Beside such a mount it lost synced commits. | [Taken out](sqlite-wal.md#why-it-was-taken-out). |
| Two more numbers for each path in a record of merges | Neither release could decode the other's record. | They now [follow all the paths](merging.md), where it does not look. |
| A question with no inode, for `tarn catch-up` | It ends the link. | [An optional field](bugs/catch-up-ends-the-last-releases-link.md), whose echo shows who has understood. |
| Previews for inotify, in four new kinds of message | It passes over them. Its changes are heard of once they are durable. | They are advice, and need no level. |
| A cipher for the log of a volume in Azure | It refuses every write, if that log is in Azure too. | No head names one for such a log. [One that a volume in S3 passes on to its log](bugs/last-releases-mount-cannot-save-once-an-azure-logs-volume-has-a-cipher.md) is open. |
| The disk cache's layout, in a file of the same name | Each slot has a checksum over its name, so each release's slots are misses to the other. | Nothing. Two releases that share a cache evict each other. |
| Scratch files under a process's own key | No heir reads them. | Nothing. |
| New fields of the estate and the bequest | It passes over them, and so would end a stop. | [A stopped mount does not go back](bugs/going-back-to-the-last-release-ends-a-stop.md). |
| New ioctls, orders on the control socket and requests to the agent | It refuses each, and the command says so or does without. | A key, which was only a variable, [is now a field too](bugs/last-releases-agent-ignores-a-key.md). |
| The claim of a fork that is being mounted, and packs in the tree's order | They are ordinary heads and packs. | Nothing. |

## The options

| Option | What decided it |
| --- | --- |
| Speak only level 3, as 0.2.0 spoke only its own | Every mount would have to end again, for the second release in a row. |
| Put each of these behind level 3 | Running mounts do not read the head, so each would need a message that tells them, and two paths through the code. New volumes would lack those features until they were raised. |
| **Change each so that it needs no level** | Chosen, where that was possible. |

## How it was checked

`tests/reproducers/last_release.py` runs both programs on real mounts. Each release is the steward in turn, and makes snapshots, forks, copies and merges that the other uses.
Mounts go from 0.2.0 to this build, back and forward again, under saves in runs and outside, with locks, mappings, watches, listings and a database in the middle of a transaction.
[A tester](attacks/level-3-and-one-key.md) found three things that the audit had missed. The check failed for the question and for the records before those were mended. `volumes/e47d27c6.tar.xz` has that release's volumes, paused and crashed.
