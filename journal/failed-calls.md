# What becomes of a change whose call runs out of time?

**A create, a link or a lock is taken back by a second change, made as the call fails.**

## The problem

A change is made first, and its call then waits for [a second copy](../docs/architecture.md#a-second-copy). If that took 40 s, the call gave `EIO` and the change stood.
No program removes a lock file that it has failed to create, or gives up a lock that it has failed to take.

## The options

| Option | Outcome |
| --- | --- |
| Drop the batch | Impossible. It may be with the keeper, or in a PUT that can still land. |
| Report success | Not built. If the mount has been suspended meanwhile, two mounts win one name. |
| Let the call wait | Not built. A create holds its directory's lock in the kernel, so other calls would wait without limit too. |
| Remove the name once the mount is in touch | Not built. Another program may have opened the file by then, and would lose what it writes. |
| Take it back at once | Chosen. Other calls on this mount wait for the keys of a change in flight, and other mounts need its leases. So nobody has acted on it. |

## What is left

- If the mount has given those leases back, or has been suspended, others may have acted on the change, and a name stays. An owner's first lock on a file is then unlocked, but a change to locks that it already had stands.
- If the keeper has the first change and the mount lapses without storing the second, the name stays, as after a crash. `tarn rejoin` lists it.
- Removals, renames and changes of attributes or bytes are not taken back.
