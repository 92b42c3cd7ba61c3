# An attack on moments, keepers and killed merges

An independent tester attacked [one moment](../one-moment.md), [who keeps and who waits](../who-keeps-and-who-waits.md) and the last changes to [merges](../safe-merges.md), on real mounts of a release build of 382928d9.
[The changed tests](../changed-tests.md#moments-keepers-and-merges-after-a-kill) had a second reading too.

## Finds

Each showed at least three times, and held with its trigger left out.

| Case | Kind | State |
| --- | --- | --- |
| `other-forks-merge-overwrites-a-database-after-a-killed-one` | lost-data | [Fixed](../bugs/other-forks-merge-overwrites-a-database-after-a-killed-one.md). It came with the placeholder. |
| The second scene of `last_release_merges.py` | lost-data | [Fixed](../bugs/update-of-a-sibling-hides-the-last-releases-detour.md). |
| `collection-lets-a-newcomer-lapse-a-stalled-lone-mount` | wrong-answer | [Fixed](../bugs/collection-lets-a-newcomer-lapse-a-stalled-lone-mount.md) by the rule's author. e8bb45e8 had it too. |
| `lost-log-leaves-a-later-fsync-without-an-earlier-one` | wrong-answer | Open, and no fix was tried. e47d27c6 has it too. `move-log --accept-loss` keeps an undated index. |

## What held

- **Moments.** A job synced a counter through three or four busy mounts in turn, beside exports and forks with and without a route. Eight runs of about a minute had cuts, pauses, upgrades, mounts of 0.2.0, slow stores or a full link. No copy was stale, torn or refused, and no point that was read was torn.
  The scene seldom reorders two commits by itself, so this says more about refusals than about order. An export was also whole beside a mount that resumed while it read.
- **Second copies.** In 19 arrangements of two or three mounts on up to three machines, one or two stalled after a rename while others were upgraded, unmounted or joined. None showed the old name or lapsed. Each ran once.
- **Killed merges**, with the fixes above: 75 kills of the merge or its daemon over 41 rounds, with real databases in both journal modes. SQLite found each whole or could not open it, no revert was undone, and no conflict was false. 25 more random families agreed.
- **A restore's times** kept their order, with set-id bits, capabilities, hard links and closed directories.

## Costs

These are from single runs on crowded cores.

| Scene | e8bb45e8 | 382928d9 |
| --- | --- | --- |
| A fork with a route, while one mount fills a link of 4 Mbit/s | 1 to 4 s | 1 to 23 s |
| An export or a fork with no route, at 0.3 to 0.9 s for each request | 6 to 16 s | 15 to 31 s |
| The same at 0.8 to 1.5 s | Not run | 34 to 42 s, with 21 s between two points |
| A pair's first merge beside 400 forks and snapshots | Not run | 1,767 GETs and 4.0 s, against 34 and 1.7 s with none |

## Leads

- `a_save_that_another_mount_has_begun_stays` failed once, after 0.3 s, on a build with the fixes. Its output was not kept, and it then passed over 350 times, so the cause is not known.
- With 1,024 descriptors, a restore could not remove the tree of 1,300 levels that it had replaced. It said so, and left `.tarn-restore-*`.
- By reading: 0.2.0's commands take an undated index for a point of 1970, so a time from before the history gives them the present. A steward of 0.2.0 that inherits such an index dates nothing until the next change.
- Not tried: delay between mounts, since the machine had no `netem`, encryption, and a killed merge whose directory is then moved.
