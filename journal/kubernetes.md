# How does a pod get a volume?

There was no way onto Kubernetes. A toy driver had shown that daemons must not live in the driver's pod: restarting that gave every workspace `ENOTCONN`.
So `tarn csi` asks [the agent](agent.md) to mount, and keeps no state.

## One mount for each pod, or for each node?

The plan was the usual one: stage a mount on each node, and bind it into pods. We reasoned it through and did not build it.

| | Staged, and bound | A mount for each pod (chosen) |
| --- | --- | --- |
| After a lapse, or the death of a daemon with its sentinel | The kubelet unstages only when no pod on the node wants the volume. A Deployment's next pod would be bound to the same broken mount. | The next pod gets a new mount. |
| The driver's pod | Privileged, with bidirectional propagation. | No capability at all. |
| Keys | Those of the node's first pod. | Each pod's are fresh. |
| When a pod is deleted | Its unsaved work stays in a daemon. | It is saved first. |
| Two pods of a volume on one node | One daemon and one page cache. | Two of each, and leases pass between them. |

The last row is the price. It has a good side: what works between two pods does not depend on where they are scheduled.

## The controller runs commands

A process has one set of keys, and each call brings its own. So the controller runs `tarn create`, `fork`, `quota`, `snapshot`, `list` and `destroy` with `--json`, and maps their exit codes to gRPC's.
A secret can be a tenant's, and becomes the environment of a daemon of root's. It therefore passes the same filter as a request from the agent's group.

Nothing records which calls have ended. A repeat looks at what is there, and so two rules of the specification are not kept.
A snapshot's name is unique only within its volume. And a fork gets its quota in a second step, so a repeat that finds too low a quota raises it, since it cannot tell a different request from one that was cut short.
Kubernetes provokes neither. A test found that a repeat failed once the clone's source had been deleted, since `tarn fork` complains of the source first.

## What failed

- **Registering with the kubelet from the driver** (bee97f55) would have saved a sidecar, but the kubelet's `GetInfo` never succeeded. We infer that it sends the socket's path as `:authority`, which the `h2` crate refuses:
  a client that is told to send a path has its stream reset, and one that sends `localhost` is answered. The manifests use the usual registrar, and the test has a stand-in for it.
- **A read-only `volumeMount` cannot be tested under the rootless kubelet.** runc 1.1.5 remounts without `nosuid,nodev`, which a user namespace may not drop from a mount that has propagated in.

## The test's cluster

A kubelet that is the machine's root writes sysctls, so the cluster has a user namespace, and the script checks that those settings are unchanged.
The store and the agent stay outside it. Mounts on a shared `/var/lib` propagate in, and on into the driver's pod. The agent would not serve the driver, who is not the machine's root there, so a relay joins their sockets.
It has been run only with version 1 of control groups.

The driver passed 46 of the 47 cases of csi-sanity that apply to it, run once from source. The other is the snapshot's name, above.
Once, too, the provisioner, resizer and snapshotter were built from source later than the manifests' images, and run in this cluster under the manifests' roles. They made, grew, snapshotted, cloned and deleted the examples' volumes, and left none.

## What it costs

On a very busy machine, with a release build that had no link-time optimisation. The store took 20 to 80 ms, and the three ways took turns, with 20 new forks each.

| A mount and its first read | Median | Worst |
| --- | --- | --- |
| `tarn mount` | 0.12 s | 0.22 s |
| Through the agent | 0.16 s | 0.19 s |
| `NodePublishVolume` | 0.14 s | 0.16 s |

The differences are noise. The daemon is the same program, and pays for the driver only in relocated data, which grew by 36 kB. Five idle daemons had 2,172 to 2,296 kB of private memory each, and five of the build before had 2,132 to 2,348.

## What an independent trial found

- **All pods of a node shared one cache.** The agent keeps users apart because a volume's id can be forged, but the driver calls as root. This was found by reading. A cache for each key would never be removed,
  so each mount now has its own, which goes at unpublishing. The price is that pods of one template each fetch it.
- A repeated publishing of a snapshot gave `ALREADY_EXISTS`, since it is read-only without being asked. A secret with a trailing newline looked like an outage. Both are mended.
- Unpublishing unmounted whatever was at the path, whichever volume was named. That was [mended later](bugs/agent-loses-a-mount-of-a-time.md).

That trial did not reach id maps, the manifests, or interrupted calls.
