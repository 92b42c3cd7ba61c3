# The last fixes before 0.2.0

Somebody who had written none of them read these, and tried them on real mounts on three busy cores. "Before" is b0ad2196. Two had made something worse, and both are mended.

## What broke

- **`--rejoin` had gained the hang of `--restart`** at a kill of daemon and sentinel together. It hung at the third kill, where it had held through 30 before. [Fixed for both](../bugs/killed-with-its-sentinel.md).
- **An upgrade was refused beside a long `read` and quick saves** (`upgrade-refused-beside-a-long-read-and-saves`), in 3 runs of 3.
  A drain left such a read to the heir from its ninth try. A try now waits twice for descriptors that are under a second old, so that one no longer came within the 15 s.
  The limit is now 5 s, about what eight short tries took. The case then held in 3 runs of 3, and it holds before too.
  Its first form had four savers in step, and held on the broken build. Probably the first pause had lined them up, so that there were moments with no save.

## What held

| Change | Tried | Seen |
| --- | --- | --- |
| SQLite follows a lost editor unasked | The writer's daemon killed before its unlock, beside an open transaction on a plain, a cached and a read-only mount. That reader stayed, was upgraded first, or closed meanwhile. | The second connection saw the commit within 0.35 s, the first kept its snapshot, and a third mount wrote on. Each database was sound, and nobody hung or got SIGBUS. A reader that may not write gets `SQLITE_READONLY_RECOVERY` until a writer comes, as is documented after a lost editor. |
| Its cost | One writer's commits a second, three times each in turn: alone, beside an idle reader, and beside an open transaction. | 562 to 713, 590 to 622 and 37 to 43. Before: 521 to 636, 543 to 674 and 38 to 43. |
| A guest makes its own `bind` | 800 rounds of TCP, UDP, dual-stack and shared ports on eight threads, then tmux and a Node server. As root, with `no_new_privs`, as a user, and as a user in root's run. | No error. They took 5 to 12 s, against 4 to 6 s before, under uneven load. Only the guest with `no_new_privs` lost a socket outside, which is the documented cost. |
| The same, more widely | The 99 cases in `runs` that CI runs, on a build that takes every member for a guest. | 98 held. The other is below. |
| An upgrade spares new descriptors | Three upgrades each beside shell appends, writers that share a file, writers that hold one for 3 s, and a loop of 40 MB copies. | All succeeded within 1.9 s, and the longest pause was 0.33 s. Beside reads of 200 MB too they took 5 to 13 s, against 1 to 5 s before, which led to the bug above. |
| `merge` asks a local daemon for its volume | Sources mounted with `--fork-of` a volume, a snapshot and a fork, and one that had been upgraded. | Each one's last rename was merged. |
| `gc --all` | Twice over those, with a destroyed fork that has a child, a copy and an empty volume. | It exited with 0. Four forks and copies kept their bytes, and passed `fsck`. |
| The steward renews its lease while it stands aside | Ten outages of the fast log, of 31 to 97 s: with a busy writer, a cached one, a second reader, or the main store down too. | Both mounts served again within 0.8 s, and the writer never lapsed. |

Each of the ten new cases that CI runs held in 30 runs of 30, at a load of 100 to 280 on 32 cores.

## A case with a race of its own

`run-tells-of-kept-work-whose-file-is-still-open` timed out once, beside some twenty cases on three cores. Its job's `write` of 40 MB got `EIO` in the outage, so the run never printed, and the case waited for that.
It needs the write to end before the outage holds it up, and only a sleep and the job's speed see to that. With the write put off by 3 s, the build before broke in the same way. Nothing was lost or told early.
The case is unchanged. It should let the store go down only once the job has written.

## Not tried

A guest under a seccomp filter of its own, `sshd`, and security labels, for which this kernel has no module. By the code a filter's refusal outranks the keeper's, and the only ways round a guest's Landlock rules are those in the known issues.
The heir's look for outsiders' watches was read, and met only the cases in `heirs`.
