# Which changes had no second copy on another machine?

**A lone mount's, so a newcomer now waits for one whose machine answers. And those of the mounts beside the steward, which it now forwards to its deputy.**

## A lone mount

A lone mount keeps no copy. If it stalled within 0.6 s of a change, a newcomer took over after 8 s, listed the directory, and so lapsed it (`newcomer-lapses-a-stalled-lone-mount`).

| Option | Outcome |
| --- | --- |
| Each change of a lone mount waits for the store | Not built. It costs 20 to 80 ms for each `mkdir`. |
| The sentinel keeps the copies | Not built. Whatever freezes a sandbox or a machine freezes that too. |
| Wait out the lease of every silent steward | Not built. A vanished machine would cost a resume 30 s, in place of 2. |
| **Wait it out if its port is open, it was in use, and no other mount is listed** | Chosen. |

The price falls on a resume beside a daemon that was frozen within 3 s of its last use and never wakes: 32 s, where it was 8. [`tarn expel`](expulsions.md) brings that back to about 8 s, since a command looks at no name and so does not wait.
A lone mount that is cut off still lapses if its keys are used. Nobody can tell it from one that has vanished.

**A wrong guess.** We first gave the longer deadline to every new mount. One with read-only keys then took so long to be refused that the stalled writer had lapsed by then.

## The steward's machine

A worker often has several mounts of one volume. The steward kept their copies, so its machine's end took a change together with its copy.

| Option | Outcome |
| --- | --- |
| Each such mount dials a keeper of its own | Not built. It needs a second link for each mount, with its own ways to fail, and the steward needs the copies anyway to suspend that mount alone. |
| Move the steward to a machine with one mount | Not built. There may be none. |
| **The steward forwards them to its deputy, and answers when that has** | Chosen. The makers know nothing of it. |

The deputy must also have the offers on which a copy may depend, so the steward sends those first. A new deputy is sent all of them again, with the last question that the old one left unanswered. Without that, a maker whose window was full would never ask again.
Such a mount's changes now wait one round trip between machines, as those of every other mount do, and its bursts wait for nothing. A volume whose mounts are all on one machine, or each on its own, forwards nothing. The cost was not timed.

The model has no machines, and its deputy already brings other writers' batches to the next steward. The simulator's `machines` tests cut, pause and power off three mounts of six together.
