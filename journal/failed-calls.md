# What becomes of a change whose call runs out of time?

**It is taken back by a second change, made as the call fails. If it cannot be, the call waits.**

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

## Changes that cannot be taken back

A removal, a rename that replaces something and a truncation free data. A checkpoint can hold the first change without the second, and a compaction could then reclaim what the second puts back.
We read that in the code, and did not build their reversal. Nor can any change be taken back once its mount has given its leases away, or has been suspended.

These calls [wait until their outcome is known](bugs/failed-change-takes-effect.md), though we had rejected that for creates. Only a call that an outage catches in its first second or two gets so far. The wait ends if the program is killed or the daemon is stopped.

## What is left

- If the keeper has the first change and the mount lapses without hearing so, the call fails and the change stays, as after a crash. We have no case for that.
- A close or an fsync that fails may still commit, as on a disk.
- Calls that are queued in the kernel behind a waiting one outwait their deadlines. Only an answer to the first frees them, and neither answer is safe. `EIO` would be a failed change that takes effect.
  Success would promise a second copy that a rename lacks, or that a lock file's change is stored, which `outage-lets-a-lock-files-rename-succeed-unsaved` forbids. So no fix was built.
