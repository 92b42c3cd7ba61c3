# An attack on safe merges

An independent tester attacked the new merge, and the refusal of a snapshot's own URL in 7fa7585c, on real mounts of a release build of 03cd6ca5.
The conditional rename held for single files, as did the base between a parent and its child. Databases and older states did not.

## Finds

Each holds with `CONTROL=1`, and each was also run on e47d27c6. All showed in at least two runs.

| Case | Kind | What happens | Regression |
| --- | --- | --- | --- |
| `merge-puts-a-forks-log-beside-a-database-that-has-changed` | lost-data | A program commits and closes during the merge, and the fork's `-wal` is put beside its database. Status 0, malformed. | No |
| `database-that-is-opened-amid-a-merge-is-half-of-each-side` | lost-data | The database is replaced long before its `-wal`, and a mere reader in between corrupts it. Status 8. `--theirs` replaces it again. | Yes: e47d27c6 held in 4 of 4 |
| `merge-of-a-snapshot-from-before-the-fork-undoes-later-work` | lost-data | `PARENT@old` into a younger fork deletes files and brings back a secret. Status 0. The random families found it too. | No |
| `update-from-a-parent-that-was-rolled-back-undoes-the-forks-start` | lost-data | The same, after a rollback of the parent. The manual promises a conflict only at merged paths. | No |
| `merge-after-a-killed-one-brings-back-what-the-target-has-removed` | lost-data | A removal looks like a path that the killed merge never reached. | No |
| `merge-corrupts-a-database-whose-name-ends-in-journal` | lost-data | A database named `travel-journal` is not bound to its log. | No |
| `last-releases-merge-of-siblings-lets-a-secret-come-back` | lost-data | 0.2.0's merges left no marks, so the base is false. It needs `LAST_TARN`. | No |
| `fork-made-beside-an-unsaved-write-cannot-be-brought-up-to-date` | broken-promise | With no fault the merge fails half-way with `EIO`, even with `--theirs`. So it does after a target's worker has died with unsaved writes. | No |
| `merge-ignores-sigterm-while-a-mount-is-stalled` | hang-or-lapse | It ends 26 s after the signal. | Yes |
| `merge-of-a-deep-tree-takes-the-square-of-its-depth` | broken-promise | 200 levels take 1.3 s and 1,200 take 35 s, on two cores. | Slower: 14 s before |
| `snapshot-can-be-detached-by-its-own-url` | broken-promise | `detach`, `snapshot` and `destroy` still take that URL. | No |

## What held

- **Random families** (`families.py`): 79 families of up to four volumes, 30 of them merged by an ordinary user. They had 1,875 merges, 232 kills and 22 rollbacks, with both directions, siblings, forks of forks, snapshots, renames, links and a database's two files.
  6,402 paths were judged by an exact three-way merge, and 82 that were taken elsewhere by their histories. 77 families agreed. Seed 31 was the snapshot from before the fork.
  Seed 25 was the model's fault: a snapshot's version was the present one again. The model was mended, and also given forks of snapshots, before the last 17 families, so the first seeds may now play differently.
- **Random trees with kills:** 20 families, 240 merges in both directions and 209 kills, half without root, with directories that become files and links, and closed ones. Every last run gave the source's tree. Only 4 merges were caught with a tree half changed, so that state is thinly tested.
- **Saves that race:** 64 of 64 scenes kept the target's file and gave a conflict. They crossed a store to a mapping, a write, an append, `O_TRUNC`, a truncation, a synced save, `chmod` and an attribute with the merging mount or another, a replacement or a removal, and before the merge or after its last check.
  Of 8 scenes with a directory's `chmod`, 6 gave a conflict. In the other 2 it came after the last check, and the directory was removed with status 0.
- **An ordinary user's copies of root's files** did not count as that side's work, in either direction.
- **A destroyed fork between two relatives** kept its marks.
- **A snapshot's own URL** is refused by `mount` (also read-only, and with a trailing slash), `gc`, `quota`, `rollback`, `history --keep` and `--purge`, `read-only-keys` and `expel`, and as the target of `copy`, `fork` and `create`.

## The changed tests

They were read, and not run. None is weaker than the rules allow.

- **the new merge.** The imported cases' changes are in their docstrings. `interruptions.rs` and the workspace's verdict are stricter: exact bytes, and no `.tarn-saved-*`.
  `relatives.rs` now expects conflicts in four tests. Three follow from the rule of one base. The fourth, `C two` for a fork of a fork, pins a false conflict that used to merge rightly. The rules allow that, but it is a cost.
  An older snapshot gives conflicts, which `--theirs` overrides, where the plan was to refuse it. No test has a snapshot from before its target's start, or a database whose `-wal` alone is merged beside a racing commit.
- **0471d4cb** is stricter: a thread's exception breaks its case, `pause` no longer gives up, and `await_stack` fails if the call has ended. `restart-fails-an-exclusive-create-that-it-has-made` now awaits each heir before it goes on, which changes its pace and no check.
  `Rig.waiting` uses a future, whose exception the new hook does not see unless the case asks for the result.
- **7a722a99** is as strict as before 0471d4cb, when those errors were only printed. But `may_fail` hides every `OSError`, even one that comes at once, so a scene that was never set passes in silence. It should name the errors that it expects.

## Leads

- A kill between a database and its `-wal` should leave the same mixture as the second find, for whoever opens it before the next merge.
- `move-log --to` and `rekey` by a snapshot's own URL were not tried. The refusal is also skipped if reading the head fails.
- Two merges of one pair at once: a stalled one's `settle` writes its older version and number over a later one's.
- Not tried: points as sources, restored prefixes, stalls and old records within the random families, 60,000 files, encryption, and an upgrade or a restart amid a merge.
