# Calls wait for a whole outage while no heir can start

**Found by** [probing heirs](../probing-tables-and-heirs.md).

**Cause.** An heir read no request until it had joined the volume, which needs the store.

**Fix.** Until it serves, an heir keeps a *vigil*: it reads the requests, carries out none, and fails each after its 40 s, or once its caller is killed. The kernel sends the rest again.
The estate has each one's arrival, and whether a daemon had read it first, so that a change which has only waited is still carried out. It also has each FORGET, which the kernel sends once.
The first heir begins this after 3 s, so a usual replacement is as before.

| Option, none of them built | Why not |
| --- | --- |
| Serve from a head in the estate | Every layer would have to start without its volume, and inherit its locks later. |
| End the mount after 40 s | It loses what had returned and was not yet stored. |
| Fail everything from 40 s after the kill | A call that had just begun would fail at once. |

**What is left.** Unlocks, write-backs and reads into the kernel's pages wait for the whole outage. So does the close of a locked file, since failing it would leave its lock held.
The heir is not told of a close that has been failed, so it does not know that a mapping has outlived that descriptor.

**Test.** `call-outwaits-deadline-while-no-heir-starts`, and `calls-that-wait-for-an-heir-keep-their-time` for queues, kills and the outage's end.
