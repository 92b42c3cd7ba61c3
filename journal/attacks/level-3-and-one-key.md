# An attack on level 3, WAL's refusal, one key, and the deletion of `--cached`

An independent tester read the commits on these subjects from fcfbc7cf to ae99cf92, and attacked release builds of them beside e47d27c6 (0.2.0), on two cores.
There were about 17 minutes in which to run anything, so the counts are small.

## Finds

All three need 0.2.0 beside this release. Each case showed its bug in every run, and holds with `CONTROL=1`.

| Case | Kind | What happens | Runs |
| --- | --- | --- | ---: |
| `last-releases-agent-ignores-a-mounts-key` | security | Through an agent of 0.2.0, `tarn mount --key-file` takes a volume that is not encrypted, and stores files in the clear. For a member of its group that is so even after the package has been upgraded in place, until the agent restarts (seen once, by hand). | 3 |
| `going-back-ends-a-stop-and-empties-a-saved-file` | lost-data | `tarn upgrade` back to 0.2.0 silently ends a mount's stop, and coming forward does not restore it. A script then succeeds and empties a saved file. | 3 |
| `last-releases-mount-cannot-save-once-an-azure-logs-volume-has-a-cipher` | hang-or-lapse | aab63618 is not enough, since a log inherits the objects' cipher. One mount of this release with `AWS_SERVER_SIDE_ENCRYPTION`, or a `create` or `rekey`, leaves a volume of level 2 on which 0.2.0 mounts and cannot save. | 2 |

Nothing was found in the deletion of `--cached`, the record of second tries or the refusal of a second mount in WAL mode.

The first two have been fixed since, and are scenes of `last_release.py`. The third is open.

## What held

| Tried | Count |
| --- | --- |
| Three mounts of mixed releases, each upgraded back and forth under saves, locks, directories' moves and SQLite in both modes, with reads on another mount | 65 upgrades, 5,035 saves, 1,727 locked increments, 2,567 rounds of directories, 903 commits. One connection in WAL mode got "locking protocol", as documented. |
| The same under inotify watches on every mount | 25 upgrades and 1,066 names, of which no watch missed any. Some came twice, as documented, and as with one release. |
| All mounts of a mixed volume killed under 15 writers, and the volume recovered by each release | 1,049 closed files |
| A run across three upgrades, for each release of the mount and of `tarn run` | 4 of 4 |
| A mount with only `--rejoin`, handed to the other release and killed | No heir started, either way. |
| 0.2.0's `create`, `copy`, `fork`, `destroy`, `gc` and `upgrade` on an encrypted volume, and this release's `copy` with mixed keys | All that should be were refused. |
| One mount's WAL through kills, with `synchronous` full and normal, in runs and outside | 28 kills and 2,599 commits. None that was synced was lost. |
| A reader in WAL mode across a lapse, and then a rejoin, an upgrade, an upgrade from 0.2.0, a restart, a kill, a renamed directory, renamed files or a removed log | 8 of 8 gave an error and no row. |
| A read-only mount's reader beside a writer in WAL mode, in both orders | The second was refused. |
| Two or three mounts racing `O_TRUNC`, links, unlinks, renames and directories' moves | About 31,000 rounds with no `ESTALE` |
| `like-ext4` and `like-ext4-untraced` with the new seeds 910000 to 910040 | Both held. `like-ext4-when-large` was ended unfinished. |
| Volumes in Azure with no log or one in S3, made by each release and written by each, with and without a cipher | 12 of 12 |

## The changed tests

The rules of the changed judges for plain mounts are as strict as before. The deleted cases were judged by their docstrings, and the doubtful ones by their code.

**Cached mounts.** Seventeen of the deleted cases were run on plain mounts, without the checks that no request is sent, and all held. These are cheap, say something of a plain mount, and were not carried over. Whether another case covers each was not established:

- `cached-ancestors-refuse-a-rename-that-makes-no-loop` (probably covered by `rename-below-a-moved-directory-gives-einval`)
- `cached-rename-onto-a-moved-directory-gives-estale`, which reaches the second try that 2ec0126c has rewritten
- `cached-mount-tells-a-truncate-from-an-open`
- `cached-run-never-hears-a-fifos-second-writer` and `member-that-enlarges-its-input-pipe-waits-for-ever`, whose controls were plain runs

**WAL.** The deleted cases were about two mounts at once, but for these:

- `wal-read-only-reader-joins-a-lone-writer` and `wal-readers-and-writers-work-side-by-side` were the cases with a database in WAL mode on a read-only mount. That such a mount's reader is refused, and keeps a writer out, should be added to `wal-database-refuses-a-second-mount`. It holds.
- The second half of `wal-stalled-mount-holds-up-only-what-it-must` checked that a transaction is not committed across a lapse and a rejoin, and that the same mount can then use the database again. That needs only one mount at a time. Only the random `wal-transfers-survive-stalls` comes near it now.
- `reading-a-wal-database-waits-for-the-store` also said that a lone mount's reader waits for no PUT. That went with the feature.

**Encryption.** The two deleted cases were about changing a key. Their successors keep the rest, but for the upgrade of an encrypted snapshot's mount.

## Leads

- `tarn upgrade` cannot take a mount with `--fork-of` back to 0.2.0, which does not know the flag. The old daemon goes on. The manual says that one can go back.
- Through an agent of 0.2.0, a member who gives the right key is told that "no key was given". The changelog asks for the agent's restart only for `AZURE_` variables.
- Not attacked: Azure's tokens and batches, the CSI driver, a mixed volume under cuts or with a backlog at its bound, and second tries on a daemon that may not trace.
