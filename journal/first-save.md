# A first save waits only where there may be unknown readers

**The problem.** A mount with [read-only keys](read-only-keys.md) cannot record that it exists. So every steward that resumed a volume waited 1.65 s before it confirmed a change to an older file, in case such a mount had pages.
That was the longest part of a start, even on a fork that was half a second old, and most volumes never have such a reader.

| Option | Why not |
| --- | --- |
| Skip the wait only on a fork's first mount | Resumes and wakes would keep it. A reader could also mount the fork first. |
| With the setting off, poll but give the kernel no pages | We built this first, since it refuses less. But the wait also keeps an appended record at the offset at which a poller has shown it (`polled-record-keeps-its-offset`), and that needs no pages. |
| Turn it off in one swap | A steward that died just after that swap would leave a successor that waits for nobody, while pages from the head before still last. |
| **A setting in the head, turned off in two swaps** | The first ends all polling. The second comes a term later, and spares successors the wait. |

A head without the field allows polling, so raising a volume needs no step.

| The first append and close, on a store that takes 50 ms; three runs on a shared machine | Before | Now |
| --- | --- | --- |
| After a resume | 1.65 to 1.67 s | 0.052 to 0.053 s |
| On a new fork | 1.65 to 1.66 s | 0.052 to 0.055 s |

**A bug that the new test found.** The simulator kills the steward at each step of turning the setting off. At the very first step, before the setting had changed at all, a save overtook a poller's pages. A mount that had joined the steward,
and was told of its death, took over at once. It inherited the steward's unfinished wait only after a handover. It now always does.

**What we missed.** A `--read-only` mount also polls if its keys could write but the store ignores conditions, or the fast log is lost. The setting cannot be turned on then, so the refusal names `URL@now`, which needs none.

The model does not have the kernel's pages, or this wait, so only the simulator checks it.
