# How can a control plane say that a worker is gone?

**By a record in the head of an address and a writer's id. It ends the write leases of the earlier mounts there, and not their read leases.**

## The problem

Silence may be a stall, so a vanished machine keeps its locks for 30 s. A platform knows sooner that it has lost a worker, and gives the job to another, where cargo or SQLite then waited out that time.
And with [`--rejoin`](runs-and-lapses.md), a worker that had only been frozen could wake and go on with a job that was no longer its own.

## The options

| Option | Outcome |
| --- | --- |
| Send the sentinel's word of a death | Not built. That also ends the read lease, so a wrong word would give stale answers. |
| Name a writer's id | Not built. A mount changes its id when it sleeps or stays away, and a control plane knows machines. |
| Mark the member in the head | Not built. The mark would leave with the member, and a worker that woke after that would rejoin. Nor could it reach one that is dormant. |
| A new option that names each worker | Not built. A mount's address already does, and an id tells a reused address from its earlier owner. |
| **An address, and the first id that is spared** | Chosen. The command joins as a mount, and gives its own id, so sending it again changes nothing. Each join says the first id that its mount has had. |

The steward treats an expelled writer as dead, except that its read lease runs on. So it is the path of any suspension, with the 30 s cut short. The model already lets a steward give up a suspended writer at any step, and so needed no change.

## What is left

- The command waits about 8 s if the worker was the volume's only mount, as `tarn gc` does. A new mount takes over sooner, and the command is quick after that.
- A run on an expelled machine that is cut off can still print, if all that it has done is durable. Nothing can reach it.
