# Cases that no daemon can mend

A listed case may end without holding in only two ways. Either the same calls do the same on ext4 and break no promise (`as-on-a-disk`), or the kernel's source or a short proof
shows that no daemon can prevent it (`impossible`). Even then, where Tarn can tell that it is in such a case, it must be slow or refuse. Each verdict here was proposed by one reader
and checked by another. Those that stand are in [semantics.md](../docs/semantics.md#what-no-daemon-can-mend).

## The store and volumes

Each is a pair of histories that give every process the same inputs. No disk has a bucket or read-only keys, so none was compared with ext4. We ran all four, to see how each fails.

| Case | Verdict | Evidence |
| --- | --- | --- |
| `deleted-last-segment-goes-unnoticed` | **Impossible.** | The only mount stores segment *n*, confirms it and dies, and somebody deletes *n*. Or it dies just before it stores *n*. The stores are equal, every cache may be lost, and the second volume must mount. A second object for each commit would pass this script, but only until that object was deleted too. Refusing would mean refusing every crashed volume. |
| `read-only-snapshot-deleted` | **Impossible.** | The mount cannot write and a snapshot has no steward, so the deleter sees the same with and without it, and must free the space. No wait is long enough for a mount of any length. The mount cannot hold the bytes either, since it need not have room for them. Once it can tell, it refuses: the run gave `EIO`, and no other bytes. |
| `stalled-read-only-mount-loses-open-file` | **Impossible.** | The mount cannot write, had no steward to join, and sends nothing during the writer's whole life. So the writer and `tarn gc` see what they would without it, and must reclaim the file. It refuses once it can tell. The run gave `ESTALE`, where the documents had said `EIO`. |
| `destroy-leaves-the-logs-anchor` | **Does not stand.** | No daemon can give the right answer in both histories. But it can tell that it is in one of them, and refuse. [The bug's entry](bugs/destroy-leaves-the-logs-anchor.md) has the rest. |
