# The checks at d7dd18ac

These ran on release builds without link-time optimisation, with fresh seeds and nothing allowed. bebc421f lacks only d7dd18ac's last two fixes.
**The machine was overloaded:** up to twelve runs shared 32 cores with other suites, at a load average of 60 to 380, with about a fifth of the processors' time idle.
No run on real mounts lost confirmed data. No rule of a judge was loosened.

## The promise check

10 of 12 profiles failed. `load` was not run.

| Profile | Seed | Build | Broken at the root |
| --- | --- | --- | --- |
| `aimed` | 396537 | bebc421f | 65 |
| `fast-log` | 258829 | bebc421f | 65 67 |
| `flags` | 928163 | bebc421f | 64 65 68 |
| `keepers` | 446240 | bebc421f | 64 65 |
| `lapses` | 812365 | bebc421f | 65 |
| `last-calls` | 103464 | bebc421f | none |
| `mixed` | 688844 | bebc421f | 47 64 65 67 |
| `overlaps` | 345253 | bebc421f | 65 |
| `races` | 358913 | bebc421f | none |
| `rough` | 234684 | bebc421f | 65 |
| `short` | 850172 | bebc421f | 65 |
| `wires` | 702057 | bebc421f | 65 |

- **64, 65 and 68.** Each example that we read is an `fchmod` that grants access to a file which another mount is writing. It waited while that mount was stalled, or gave `EIO` once it had lapsed or lost writes.
  [The register of unsaved writes](register-of-unsaved-writes.md) does that, and f13bc70f did not. It is `vanished-machine-bars-a-harmless-chmod`, and far commoner than its name says.
- **67.** An unlock, and a store to a mapping, waited out an outage.
- **47.** One `execve` gave `ENOEXEC` after 40 s, as in `exec-enoexec-on-a-dead-mount`.

## The checker

57 of 63 scenarios passed. Not run here: `batches`, `blackouts`, `fast-log`, `full-load`, `history`, `imports`, `logs`, `replacements`, `runs`, `tables`, `upgrades`. All but `full-load` are in the short set, which CI runs with seed 1.

| Build | Passed, with their seeds |
| --- | --- |
| bebc421f | `brief-cuts` 637330, `crashes` 214688, `fast-log-changes` 497331, `fast-log-lapses` 739888, `interruptions` 910290, `lapses` 868074, `long-cuts` 685726, `long-handovers` 312253, `long-pauses` 702243, `lost-batches` 934660, `lost-logs` 670822, `majorities` 478892, `one-way-cuts` 877148, `partial-cuts` 194087, `rejoins` 504092, `run-lapses` 661681, `slow-store` 123323, `soak` 343412, `store-cuts` 673891, `throttled` 295502, `troubled-replacements` 399299, `zombie` 439956 |
| d7dd18ac | `async-close` 232519, `batch-blackouts` 575763, `calm` 810115, `capped` 860700, `crowds` 796663, `cuts` 665122, `damage` 588565, `deaths` 841881, `flags` 935073, `forks` 658730, `handovers` 310789, `kills` 638407, `linkers` 135675, `lulls` 147524, `moved-names` 606320, `pauses` 473007, `quotas` 922972, `read-only` 766231, `read-only-keys` 129447, `readers` 411124, `replaced-runs` 487595, `replaced-tables` 917313, `run-kills` 184434, `run-stalls` 806093, `slow-logs` 894693, `stalls` 885685, `store` 262374, `untraced` 117061, `untraced-logs` 965513, `upgraded-batches` 916227, `upgraded-runs` 690232, `varied-tables` 762409, `variety` 233339, `watched` 282407, `watched-crowds` 248047 |

| Failed | What happened |
| --- | --- |
| `long-outage` 293074, `long-stalls` 917726 | An outage failed a close, whose writes were lost. That mount's next `fsync` of the file reported the loss again, up to 18 s after the outage. The manual says so, and the judge allows no error then. |
| `races` 340325 | Four mounts found a file empty for a quarter of a second, while three were rewriting it. By the times, one's `fsync` had committed another's truncation, as the register has it do. That was inferred, and not traced. Two more runs on d7dd18ac and two on 8ceece68 all found it empty. Two on f13bc70f never did, and failed only for `sendfile`'s `EINTR`. **So a fix since then has caused it.** |
| `powerless` 358820 | Several mounts read zeros in the same file. It may be a half-done rewrite too. **Not traced.** |
| `upgraded-races` 734898 | One `sendfile` with no `fstat` found that file empty, 0.2 s after a close. **Not traced.** |
| `replica` 836681 | `tarn destroy` refused a volume whose mounts had been killed, after a `tarn gc`. By reading, the head lists them until their lease is over. It ended the run before its forks were read. |

Eight more runs are void, and were repeated: we deleted their stores by mistake while they ran.

## The simulator

At fae6e847, 19 of 100,000 seeds failed: 80,000 from 91000000, and 20,000 with a fast log from 92000000. The verdicts are from their logs.

| Seeds | Verdict |
| --- | --- |
| 91022425, 91038060 | A mount that had lost an unlock, or a place in a queue, did not lapse. A fix for LMDB's readers had caused that, and 408532f3 mends it. |
| 92010229 | A lapsed mount's `fsync` of a reclaimed file gave `ESTALE`. d7dd18ac mends it. |
| 91003670, 91007128, 91007885, 91036781, 91063696, 91067393, 91002753, 91074528, 92013262 | `vanished-machine-bars-a-harmless-chmod`, after a loss of power or a long pause. |
| 91025405 | The `EIO` is right, but the judge does not know that a lost commit bars its file. |
| 91046657 | Every writer was suspended at once, and two read-only mounts missed an unsynced append that later came back. That is of the kind of `read-only-mount-outwaits-a-cut-off-writer`. |
| 91030913 | `namesake-host-lapses-a-living-steward`. |
| 91007682, 91020323 | A machine lost power just after a commit, and a link and a `chmod` waited 27 and 21 s. The register probably still had its entry. **Open, with no case.** |
| 91015573, 91055808 | A healthy mount was suspended for some seconds, after a new steward's short cut or two resets. **Open, with no case.** |

At d7dd18ac, 16 of 100,000 fresh seeds failed: 80,000 from 93000000, and 20,000 with a fast log from 94000000. Two broke an answer (93025321, 93040597), and none is fully traced. The first fails at 8ceece68. A mount that is isolated for 44 s takes back a failed create, and the judge expects that removal to fail. **Not traced.**

## The rest

| Check | Build | Result |
| --- | --- | --- |
| The 191 generic tests of xfstests | bebc421f | 190 pass, and 366 skips itself. `sync` was replaced by `syncfs`, and `/proc/sys` was read-only. |
| Volumes and daemons of a8b8603e and f13bc70f | d7dd18ac | All four scenes hold. |
| The long reproducers that must hold, but for the large ones and the hour's | d7dd18ac | All 17 hold. |
| `test-long.sh`: `releases`, `container`, `policy`, `kubernetes`, `boot`, `mirror`; `cargo install` and the demo in a fresh clone | 8ceece68 | All pass. |
| `conformance` | 8ceece68 | All six pass, without stress-ng's `iomix`. |
| `large` | 8ceece68 | Eight of nine pass. The ninth expected an error that had been cured, and its replacement passes. |
| `stores` | 8ceece68 | Ceph and SeaweedFS pass the 145 tests that can run there. moto fails three: two for its own conditional writes, and one for `slow-store-keeps-small-writes-in-memory`. |
| `hostile` | 8ceece68 | 7 of 23 pass. `hole_punches` and `hard_and_symbolic_links` were stopped after 1,000 s, slow or stuck, and 14 were not begun. |
| `random` | 8ceece68 | The 11 of 40 seeds that ran pass. |

The parts `model` and `upgrades` were not run, nor were the expected failures as a whole, nor 256 mounts. Nor was `an_ordinary_user_mounts_through_fusermount3`, which makes a second node for FUSE, as this machine's rules forbid.
