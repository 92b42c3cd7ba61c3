# An attack on purges, probes and restored prefixes

A tester who wrote none of it tried [a purge's wait](../late-puts.md) and [the probe and the terms](../copied-prefixes.md) on real mounts, with the build from before them as the control.

## What it found

| Find | Cause | Fix | Case |
| --- | --- | --- | --- |
| A purged secret came back after a detach was killed and run again. | The first left no word in the head. | A detach that finds an earlier one's objects counts their PUTs as unanswered. | `late-copy-of-a-killed-detach-outlives-a-purge` |
| So it did after a killed rollback to a snapshot. | The same. | Its fence holds a nonce until it has ended, and a purge that finds one waits. | `late-copy-of-a-killed-rollback-outlives-a-purge` |
| So it did behind a gateway whose `Date` was an hour off, for the mount or for the purge. | The head's age, and the time in it, went by that date alone. | The later of the two clocks is stored, and a purge goes by the earlier. | `wrong-date-cuts-a-purges-wait-short` |
| A stalled mount went on in a restored prefix, and its `rm *` removed another mount's file. The control did too. | A mount that is not the steward knew only the term of the head that it had last read. The copy was made after that, while the volume was mounted, which the manual does not allow for. | Each renewal of its lease gives it the term. | `stalled-mount-goes-on-in-a-restored-prefix` |

The rollback's fence is now stored before its uploads, and not beside them, which is one more round trip. A purge and a detach each make one more listing.
To have a rollback write the head first was rejected: one that fails would then change the volume, and overtake its rivals.
A renewal's revision alone would not have done, since a mount can follow a steward whose head it has never read.

## What held

| Tried | Seen |
| --- | --- |
| An outage of 70 s for a lone mount with 20 MB unsaved: of its bucket, its fast log or both, and with a restart or an upgrade in it. A pause as long. | In all nine, the calls and the stored bytes were the control's. After an outage the mount came back, and saved all that a restart had not lost. |
| A first write after 45 s without one, on the steward and on another mount. | 9 MB were synced in 0.04 s. |
| A purge after orderly unmounts: alone, with a fast log, and after a handover, a run, a snapshot, a cleanup, a rollback, a fork, a detach, two copies, `move-log`, a removed open file, a 503, and a killed mount with read-only keys. | None waited for signatures. |
| Requests of a create, a resume, an unmount, a fork, its mount and a snapshot. | 24, 3, 2, 10, 4 and 8, as for the control. A wake's were not counted. |
| A gateway with no `Date` for the mount, and a proxy that sends each PUT twice at once. | The purge waited after the first, and the probe passed through the second. |
| 25 new endpoints of a store that fails, conflicts, loses replies and lands writes late. | No probe refused it. |
| 70 stewards, 24 of them at new endpoints, beside a paused reader with read-only keys. | The head peaked at 1,416 bytes, against the control's 950. The reader went on. |
| fsck, cleanup, copy, rollback, purge and destroy with objects under `term/`. | They stay until the volume's last fork has gone. |
| A sleeper that was never the steward, and a copy from after it had joined. | It did not wake, since it reads the head before it sleeps. |

The manual's policy covers `probe/` and `term/`, by its wildcard. That was read, and not run.

## What is left

- With 5% of requests slow, two of three purges after an orderly unmount waited for 30 minutes, presumably for a race's loser that outlasted the unmount's half second. So did one after a killed `--read-only` mount whose keys could write. The line said `Waiting 29m 57s`.
- A probe's objects stay until the volume is destroyed, if the keys may not delete or a PUT lands late. Each has at most a byte.
- A detach or a rollback that is stalled, and not dead, signs afresh when it wakes. That, a proxy's late copy of an answered PUT, and another store behind a probed endpoint were not tried: the manual names them.

## The tests that had been changed

| Tests | Verdict |
| --- | --- |
| The renamed `*-outlives-a-purge`, `late-pack-of-a-killed-mount-*`, `late-put-brings-*` and `move-log-overlooks-*` | **Weaker.** Their signatures lasted 5 s, and a purge that does not wait takes 6 or 7, so the store refused the held PUT whatever Tarn did. They now last 20 s, or 85 s beside a sleeper, and `check_purge` requires the wait. Only that tells after a killed mount, whose lease outlasts such a signature. `late-segment-of-a-stalled-mount-*` tests the lease, and was sound. |
| `late-put-of-a-destroyed-volume-*` | Its PUT could expire unnoticed. It now asserts that this stored something. |
| `move-log`'s answer in `move-log-overlooks-*`, and `move-logs-json-*` | The first changes with the plugs. The second is stricter. |
| `rig.proxy` | As strict for mounts and commands, which sent no probe before. A hook no longer sees `tarn create`'s probe, and the two cases that need it ask for it. |
| `doubts.rs`, `plugs.rs`, `late-pack-meets-a-purges-plug` | The first is replaced row for row, with packs too. The others tested what has been deleted. |
| The other purges with brief signatures | No assertion changed. |
