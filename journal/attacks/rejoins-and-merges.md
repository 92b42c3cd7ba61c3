# Attacks on rejoining, `tarn expel`, quiet volumes and `tarn merge`

Somebody who had built none of these tried them on real mounts, at e47d27c6. Two histories and the merges amid faults came after the fixes. Each scene ran once, unless a number is given. All ran on three cores of a busy machine, so the times are rough.

## Found

- **Merging a fork back lost the parent's work, if the fork had been brought up to date before.** [Fixed](../merging.md#both-directions). The first fix took a renamed file of two siblings for a changed one, which random histories that go both ways caught.
  Their seed 28 then had a file replaced by its own bytes, since the fork had taken it from its parent's lanes. That is fixed too. Seeds 29 to 39 have not been run.
- **With all work in runs, 3 cuts of two machines in 20 needed `tarn rejoin`** (`lost-commit-of-a-runs-open-file-needs-an-operator`). [Fixed](../runs-and-lapses.md#what-the-rule-needed). Then none of 20 did, though runs ended with 125 in ten.
- **A daemon that its sentinel kills needs an operator, unless it has `--restart`** (`pause-beside-dirty-pages-needs-an-operator`). It was [fixed later](../bugs/pause-beside-dirty-pages-needs-an-operator.md). With `--restart` the run ended with 125, all its stores were saved, and a new run worked.

## The record

A recorder and a judge that share only the rig with the project's checks ran up to twelve programs on each of three or four mounts, all with `--rejoin`. They shared a few hot files, and renamed files that others were writing.
Eight histories with fresh seeds hold 257,000 operations, 85,000 confirmed changes and 118 rounds of faults: pauses and cuts of 2 to 44 s, of one mount, two or all, and kills, restarts, upgrades and 10 expulsions.
One was on Azurite, which was also frozen twice. The judge was changed for these promises, and not tried again on spoilt histories.

| Promise | How it was judged | Result |
| --- | --- | --- |
| Nothing confirmed is lost, and no read is stale or torn. | A cold mount's audit, and the order of each file's values | Held |
| A run outlives a lapse only if it has lost nothing. | Any later output confirms all that the run did before. | Held |
| A mount rejoins by itself only if no change outside a run is lost. | Any later close on that mount confirms those changes. | Held |
| No run outlives a lost lock. | Programs held locks through the faults. If two held one at once, the first one's run may confirm nothing more. | Held, for the 2 locks that were taken from a holder |
| An expelled mount confirms nothing until `tarn rejoin`, and its runs end with 125. | Every `fsync` after the command's return | Held |

## What the faults cost

| With `--rejoin` | Target | Result |
| --- | --- | --- |
| A worker vanishes in a job of `tar`, `make`, SQLite and git under a lock, and the job is run again on another | It succeeds | 20 of 20 with `tarn expel`. That and the job took 3.3 to 5.1 s, and once 12.1 s, which was not traced. A calm job took 1.5 s. Without that command 20 of 20 did too, after 33 s. |
| The longest call on a healthy mount that needs no stalled mount's file or lock, in 20 pauses and cuts of 8 s | 2.5 s | 2.3 s. Three `fsync`s of files that several mounts were writing took 3.6 to 4.6 s, and two locks 5.4 and 6.4 s. |
| The same in 18 stalls of 34 to 44 s | 2.5 s | **Missed twice: 9.4 and 20.7 s.** We traced the first, which lasted until the lease ended. An `fsync` waited for the stalled mount with its file's lock, a rename of that file waited behind it with the kernel's, and lookups in two directories behind that. That is a known issue. |
| A round in which a builder is paused or killed | 2.5 s more | Not measured. `tarn-bench resume --meanwhile` can pause one, but cannot give its work to another. |

A mount that has only runs still needs `tarn rejoin` if it loses a change that it was carrying for a program in no run on another mount.

## Held

- **26 scenes in a run, each through a pause and through a cut of 36 s**: staged writes, truncations, stores to mappings, children that exit, and `flock`, `fcntl` and SQLite's locks, kept or given up during the cut. Each run that lost a write or a lock ended with 125.
- **`tarn expel`** of a lone mount that was paused (9.4 s), and of dormant ones, also through an upgrade and a restart. A fork, a copy and a rollback took new mounts at that address.
- **Quiet volumes**, in 12 scenes with a mapping and a poller on two mounts: pauses and cuts of the reader or the steward, alone or with an upgrade, a restart, an unmount, a fork, an expulsion or a newcomer. Nothing was stale.
  The first save came within 7.4 s of the fault, and within 8.1 s when both machines had gone and a new mount had to start.
- **Turning `read-only-keys` off** beside a reader with a mapping that was polling, cut off, paused or upgraded, and killing that command. Nothing was stale. A reader that cannot reach the steward gave `EIO` after 40 s.
  In three scenes a shell that entered such a mount and ran `cat` had not ended after 100 s, which was not traced. No writer fell asleep beside a mapping, so dormancy was not crossed with this or with quiet leases.
- **Watches** that were kept, inherited by a daemonised child, sent over a socket, or handed to a new child every 0.3 s, on a volume and its fork. Through upgrades, kills, cuts and a lapse, and with other daemons of the machine stopped or killed, none of 192 events was missed.
- **68 merges amid faults**: killed, two at once, beside saves, in a run, over the quota, and through restarts, upgrades, cuts, lapses and an expulsion. No save was lost, status 0 always meant merged, and one more merge finished the job and left nothing behind, except once.
  That one gave `EIO` after an expulsion and `tarn rejoin`, most likely as the first `fsync` of a directory that had lost a change. The next left nothing behind.
- **Merges and diffs** of hard links, devices, a hole of 1 TiB, paths of 6,000 bytes, and names with newlines or no encoding, and after a rollback and a cleanup of either side.

A merge does not split two names of one file whose bytes stay the same, and leaves out any name that begins with `.tarn-merge-`.
