# Who keeps a second copy, and who waits for a mount that has none?

**While a writer is at work on another machine, a change is on two machines or in the store. Otherwise whoever comes waits for that machine, if it answers.** `coordination/src/keeper.rs` states the rule.

## The problem

[The earlier rules](lone-mounts-and-shared-machines.md) each had an exception, and an independent hunt through e47d27c6 broke five with one short fault.

| The exception | Now |
| --- | --- |
| A keeper that is upgraded forgets its copies. | It stops answering, and leaves them in the estate. The heir brings them as a deputy does. |
| A late deputy gives way to a mount on the steward's own machine. | It stays, and calls turn to the store until it answers or is suspended. |
| A read-only mount counts as company. | It does not. |
| A mount that wakes does not wait. | It does. |
| A newcomer waits only if the head says that the steward was in use. | It waits in any case. |

A sixth follows from the same rule: two mounts on one machine that stall together. So a neighbour does not count as company either.

## The options

| Option | Verdict |
| --- | --- |
| An upgrade first stores what it keeps | Not built. It would wait for a PUT, or for an outage, and a deputy has no way to store them. |
| Count a quiet head as one that is in use | Not built. An idle steward's last swap also gives a read lease for 1.6 s, under which a change can return. The head cannot say that nothing has changed. |
| Have a lone mount's first change wait for a swap that says so | Not built. It would cost that call a PUT, to spare a newcomer 24 s beside a frozen idle mount. |
| Wait for every steward whose machine answers | Not built. A fleet that was frozen together would cost its successor 32 s. |
| **Wait if the head lists no writer on another machine** | Chosen. |

**A wrong guess.** We first left commands as they were, since they use no key, and the simulator's lone mount did come back whole after a collection. A tester then had a newcomer follow `tarn gc`, and find no steward to wait for.
The head does not say that a suspended mount had no keeper, and to wait for every one would slow a resume after any stall. So commands wait too, but for `tarn expel`.

## What it costs

- A new mount waits up to 32 s, where it was 8, beside a frozen machine that was idle or had several mounts. So does a command such as `tarn gc`, and a dormant mount, where it was about 2. `tarn expel` ends that. A paused volume and a dead worker are as before, since neither answers.
- While the only other machine is stalled, the changes of the steward's machine wait for the store, until that mount is suspended.
- When the last distant writer leaves a volume that is in use, the head is swapped at once, and not within 0.6 s.


## What is left

- A rollback, or a copy into the volume, suspends a lone mount after 8 s, and then waits out its lease. A newcomer in that time does not wait.
- A lone machine that is cut off cannot be told from one that has vanished.
- A steward that stalls within one swap of the last distant writer's leaving is not waited for. Nor is one that stalls while it registers the newcomer. Both were read, and not run.
- A daemon that is killed leaves no copies, so a stall of their maker just then is a second fault.
- **A failed call can take effect if its mount lapses** (`failed-mkdir-takes-effect-as-its-mount-lapses`). A maker that hears nothing cannot tell a keeper that has its change from one that has not, and that keeper cannot tell it from a maker whose call returned before it stalled.
  So either the call may outlast its 40 s, for as long as a cut does and with its directory locked, or its `EIO` may be false. [Creates and locks](failed-calls.md) keep the deadline. Taking the change back early would reach a keeper only across a cut of one direction.
- Seed 7721218 of the simulator was [the known needless lapse](last-seeds-and-scenarios.md#the-simulator), in which a living steward passes for dead in a newcomer's own boot and namespace.

## How we know

`tools/model/tests/keepers.rs` tries every arrangement of four mounts on two machines, with sleepers, read-only mounts and upgrades. It has no time and no head, so it does not show the second point above. `tools/simulator/src/tests/keepers.rs` plays the same scenes on the code.
