# Attacks on level 2, and on readers that cannot write

Somebody who had not built [level 2](../level-2.md) or [the readers' refusals](../read-only-keys.md) tried them on real mounts, beside 8ceece68. Each scene ran once, unless a number is given.

## Found

**A reader missed a dead writer's change that another mount went on to store** (`read-only-mount-misses-a-dead-writers-surviving-change`). Fixed.
It asked each writer only about its own changes, and passed over the dead. But a change outlives its maker: with the deputy, with the steward, or with a mount that has used it. If that mount could not reach the store,
the reader listed the old name, even after the survivor had listed the new one. All three scenes failed. With the fix the case held in 11 runs of 11.

| Option | Outcome |
| --- | --- |
| After any death, wait for a new head unless all are dead | Not built. The reader would wait even if nothing is unstored, and `polled-record-keeps-its-offset` has it poll just then. |
| A mount also answers for what it carries and keeps | Not enough, by reading: a steward holds a copy for a second before any mount carries it. |
| Its steward answers too, and the living are asked again if one dies meanwhile | Built. The messages are the same. A copy that is stored, but not known to be, costs only a wait. |

**LMDB is not refused through a mount that its `mountinfo` does not show** (`lmdb-through-an-unlisted-read-only-mount-reads-mixed-transactions`). Not fixed.
In a chroot, through a detached bind mount and through an overlay, 499 of 500 keys were wrong in one transaction. On the local disk the same 499 were. It is also admitted through another namespace's `/proc/PID/root`, and under gVisor.
Refusing every such caller would refuse `MDB_NOLOCK` in any chroot or image, so the manual now names the exception. It is refused in a private mount or user namespace, in a run, and after `mount -o remount,ro`.

## Held

| Tried | Result |
| --- | --- |
| Four mounts raise one volume, paused or crashed, with a fast log, a quota and a carried rename | All see the whole tree, and the quota stands. The crashed one took 32.5 s. |
| A raise is killed after its first, second, third or fifth PUT, and the old daemons' cut then heals | Their `fsync` gives `EIO`, a mapping shows no old bytes, and the next mount finds the tree whole. |
| A dormant old mount wakes after the raise | `EIO` at once. |
| Old mounts of a snapshot, a fork and a fork's fork, while the parent is raised, emptied, cleaned and destroyed | All read whole. |
| The old `gc`, `detach` and `destroy` beside new forks and snapshots | Nothing is lost. |
| The new `history`, `rollback` and `destroy` beside an old mount | Refused, and its open file is still saved. |
| The new `rollback`, `move-log`, `rekey` and `snapshot` on a paused old volume | Both releases then mount it whole. |
| A reader of either release polls, and a writer of the other arrives | `EIO` after 40 s, and no old bytes. The new reader goes on once the old writer has left. |
| Read-only keys on a snapshot, point, fork or copy of a crashed volume | They mount. |
| `tarn gc` just after a crash, or an unmount just after a worker has vanished | The reader is refused, with the hint, until a `gc` 30 s later. If the survivor falls dormant instead, it mounts. |
| A reader beside a writer's restarts and upgrades, or waking beside a paused one | It waits, and misses nothing. |

Resuming on another machine is no slower. These are seconds until the first file is saved, with 20 to 80 ms for a request.

| The last mount | 8ceece68 | Now |
| --- | --- | --- |
| Unmounted | 0.2 | 0.3 |
| Was killed, or vanished | 2.2 | 2.2 |
| Was killed, at the same address and port | 2.2, and 0.3 to mount | 2.2, and 1.8 to mount |

Clones that share a boot id and a network namespace were not tried, since one kernel cannot give two such namespaces.

## The changed tests

| Test | Verdict |
| --- | --- |
| `stale-pages-beside-a-silent-steward`, `stale-pages-beside-an-idle-writer` | As strict. Both fail if `allow_for_polling` does nothing. |
| `stale-pages-beside-a-successor`, `polled-record-keeps-its-offset` | As strict. Both the old and the new form fail on a8b8603e, and the logs show that each reader polls. |
| `directory-time-goes-back-as-polling-ends` | As strict. Both forms fail on f13bc70f. |
| The other cases of read-only mounts and LMDB, and the deleted ones | By reading, they drop only what was withdrawn. `late-read-only-mount-misses-an-unsynced-change` and `read-only-mount-outwaits-a-cut-off-writer` no longer excuse a lapse. |
| The simulator's last survey | By reading, it excuses a reader only if every writer is dead and it still waits for one. It takes that from the reader's log, as before, so it would not notice a wait for a writer that is known to be dead. `read-only-mount-awaits-a-crashed-volumes-recovery` would. |
| `polling_finds_a_segment_that_lands_under_the_same_head` | **Weaker.** The segment now lands before the first look, so a reader that read the lanes only once would pass. Only a dead writer's late PUT can now land later, and no promise covers that change. |
| The simulator's other tests of polling | By reading, as strict, but for the withdrawn reading of other keys, and the refusal of a new mount. |
