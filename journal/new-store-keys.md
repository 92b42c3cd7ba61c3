# New keys for a running mount

A mount whose keys were variables gave `EIO` once they were rotated, even after `tarn upgrade` with the new ones. The CSI driver takes only such keys, so a rotation meant restarting every pod.

| Option | What decided it |
| --- | --- |
| Have the agent and the driver write a profile, which mounts already read again | It puts secrets in files, does nothing for Azure or for a plain `tarn mount`, and a mistyped key would be found only by a failing close. |
| Let `tarn upgrade` pass on its environment | An upgrade first drains to the store, which is what revoked keys prevent. |
| **Send the keys to the daemon, which puts them under its clients** | Connections and requests in flight are kept, and the keys can be tried first. |

The daemon tries them on a store of its own: the head, the ancestors, the fast log, and a write if the mount needs one. It takes nothing but keys, so whoever may send them cannot redirect a mount.
It records them for its heirs before it uses them. Unchanged keys cost no request, since the kubelet sends them about once a minute. The driver hands them over before it asks the mount anything, because a mount with revoked keys cannot answer.

The driver's side is tested through gRPC. That a kubelet repeats the call with the secret's new content is from Kubernetes' documents, and was not run.

## Where the code disagreed with S3's documents

- **A bulk delete reports `SlowDown` key by key.** That counted as an unknown failure, and the whole batch was sent again. Against a store that takes 20 keys of each request, a batch of 101 never ended, and `tarn gc` failed. Only the throttled keys are now sent again.
- **A gateway can date replies by its own clock.** With `Date` 40 s ahead, a newcomer took a live steward's head for abandoned. It now takes off the age whatever the store's clock is ahead of its own, which can only make it wait.
  The first attempt did that after the probe, whose replies had replaced the reading of the clock. Mounts that have joined bound the age by what they have seen, and keep the whole of it, since too low an age would end the allowance for a freeze.
- **An Express session covers a whole bucket, which has one KMS key**, and SSE-C is off on new buckets. The manual now says so, and a directory bucket's refusal names the variables for its cipher.
- **A fast log's segments are still deleted from the main bucket too.** No head says that the log was never there, and a purge relies on those deletions. The sizing now counts them.
