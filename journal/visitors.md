# Mounting with keys that cannot write

**Problem.** The first mount of a paused volume becomes its steward, by swapping the head. A mount
whose keys may only read cannot, so at first it could not mount at all. Beside other mounts it
seemed to work, but could be handed a batch to carry, or the office of steward, and would have hung.

It also cannot leave word that it exists. So a writer that arrives later will never recall anything
from it, and whatever it caches can be stale.

**Options for a paused volume.**

| | An operation costs | Others pay |
| --- | --- | --- |
| Read the head for each operation | one or two requests' wait | nothing |
| Poll the head, and have every new steward confirm no write for 250 ms | nothing | up to 200 ms on the first close of *every* resume |
| Serve a snapshot | nothing | nothing, but promise 2 is gone |

The second is exact, and tempting. It taxes the main job for the sake of a rare mount, so it was
never built. We chose the first. Operations that arrive together share a read, and an idle visitor
makes no requests. Reads are told apart by number and not by time, because in the simulator a read
and an operation often begin at the same instant.

**Finding out.** A refusal could be handled when it first comes, but by then the mount may have
granted a lock that it can never store. So `--read-only` starts with one write whose condition
cannot hold: 412 means that it may write, and 403 that it is a visitor.

**Beside a steward** it is an ordinary member, with three exceptions. It takes no locks. When its
link ends it drops the batches that it carries, which is safe because it has made nothing that
depends on them; it must then drop its leases too, or it would hold keys whose last write it has
forgotten. So that it never shows what is then lost, each answer waits until what it carries is
durable, and is [worked out again](bugs-found-by-simulation.md#visitors) otherwise. And it cannot succeed the steward. We planned a message that dismisses visitors,
then saw that none is needed: the steward stops renewing them, waits out their three seconds and
closes the volume.

**Left out.** A visitor does not read the lanes of a crashed volume. It could not seal them, so each
operation would have to list every lane twice to know that it had a consistent end.
