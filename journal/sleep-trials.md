# Trials of sleeping, silent and selective mounts

About forty scenes were played on real mounts, on a busy machine with Linux 7.3, by a reader of the code who had written none of it. Each ran once. None gave a wrong byte or lost a save.

## What failed

| Case | What a user saw | Cause | Now |
| --- | --- | --- | --- |
| `cap-changes-during-a-sleep` | 2,251 PUTs within 30 s under a cap of 10 a second. A lifted cap stayed in force. | A feed that began during a sleep skipped all that changed in it. That exception was meant for inotify alone. | Every feed is told of the gap, dated from the start of the sleep. |
| `mount-left-behind-seems-healthy` | After a rollback, `tarn watch` hung, the metrics showed no lapse, and `tarn status` blamed the keys. After a new `create`, it described the new volume. | Only calls knew that the mount could never wake. | Its vitals show that as a lapse. |
| `mount-without-a-store-falls-asleep` | A mount that was cut off from the store alone worked, rested for a minute, and then failed every call. | Waking begins with a read of the head. | A member reads the head before it sleeps, which costs one GET. |

The last could also have dialled its old steward on waking. But that steward sleeps five seconds after its last member, and a mount that joins without reading the head could miss a rekeying.
So a cut that begins *during* a sleep still fails every call until it ends.

## What held

- **During a sleep:** renames, removals, a cleanup and a `chmod` under shells, bind mounts and an `O_PATH` directory; a run's table and git hook; a new quota; a removed rebuildable mark; a first watch; read-only keys; a deleted snapshot;
  an outage, a pause, a lapse, an upgrade under a run, and a kill in an outage; a steward that had vanished or could not be reached; six mounts waking to count under one lock. A FIFO and a mapping kept their mounts awake.
- **While the last swap of the head was held up, lost or cut off:** a call, a newcomer, a kill, a pause, an upgrade and an unmount.
- **Alerts and directories' times:** 20,000 random opens, writes, truncations, replacements and changes of mode or names on six mounts, each followed by looks through the others' mappings, `sendfile` and `fstat`.
  They ran with pauses of up to 4 s, with kills under `--restart`, and under a load that made mounts selective, with cleanups. One truncation and one save failed at kills, as promise 159 allows.
- **Selective mounts** also kept a held orphan, gave first watches exactly their events, and obeyed a new quota.

A dormant daemon used 3.0 ms of processor in 30 s, in 50 turns, and its sentinel none. An idle one of a8b8603e used 30.8 ms, in 368.
