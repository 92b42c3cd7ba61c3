# Runs that lose work

An exit cannot report its failed close. So `job > result && publish` went on in a run after a kill had lost the job's writes, and only the run's status told.
Four cases showed it: a run with no output, a helper that kept the file open, an outsider's `syncfs`, and stores that a quota had refused.

| Option | What came of it |
| --- | --- |
| Fail the next barrier at the handle's release, unless anybody has synced. | It was the rule, and had those four holes. |
| End the run at every loss of a member's. | Not built. It drops the message of a program that has been told, and kills one that would save again. |
| End it at any unheard close. | [It was undone](bugs/ended-run-empties-a-file-that-it-was-rewriting.md). A child's `exec` ended a careful program, and the kill committed another member's bare truncation. |
| **End it when the writer lets go of lost writes, and no call through that descriptor has failed.** | Chosen. |

The writer is the process that wrote last through the descriptor, or else its opener. It lets go by a close that it cannot hear of, or by the release.
That close is answered only once the run is marked, so the next command's changes already give `EIO`. The first close or release of the dying run throws its unfinished rewrites away.

A member that has been told only through another descriptor has its run ended too. That costs its last output, since the status would have been 125 anyway.

We first let a `close` that had failed count for good. The case of the quota still showed: Python's `mmap` closes a duplicate and ignores the error. So for refused stores only the writer's last close counts.

Writes that an outage has kept are not lost, and end nothing. A barrier used to wait for their release, which a helper with the descriptor can put off for ever, so it did not wait at all then. It now makes the commit that the close had failed to make.

## A call beside a run

An outsider's reply waits until the run's changes that it has seen are durable. In a long outage that wait's timeout became the answer, though a write had been staged by then, so a retry appended twice.
To wait beforehand would need the keys that the call is going to read. So a change that has taken effect now waits out the outage, as a removal does, and only a kill ends that.
