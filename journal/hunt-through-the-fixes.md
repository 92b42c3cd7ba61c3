# A hunt through the fixes

## Random calls against a model

Four throwaway programs made random calls on one to four real mounts, whose daemons could inspect their callers or could not. A daemon without root was only imitated, by dropping capabilities.

| What was compared | Calls, about |
| --- | --- |
| Sequences of 60 kinds of call from several processes, against tmpfs, with failures shrunk. Mounts took turns at close, fsync or unlock. Some runs added idle readers, signals, `tarn gc`, pauses, cuts and outages, and 37 ended by killing every daemon. | 600,000 |
| Interleaved stripes of one file, written at once by `write`, stores, holes and copies, and checked by `read`, mappings and `sendfile`. | 700,000 |
| Growing files, shared logs and rival rewrites, checked in the same ways. | 400,000 |
| Names and hard links in directories that other processes were moving and watching. | 600,000 |

No confirmed byte was lost or changed, and no daemon panicked. After the sequences a daemon had at most 8 threads and 38 descriptors. Two cuts lapsed a mount whose unsaved commit met another's, as documented.

They found [two ways to leave a living directory dead on one mount](bugs/removal-kills-a-directory-that-was-moved-away.md), [a stall in a moved directory](bugs/moved-directory-stalls-a-create-behind-a-rename.md),
[appends that failed after `sendfile`](bugs/sendfile-fails-the-next-unseen-append.md) and [a `truncate` that returned too soon](bugs/truncate-outruns-other-mounts-mappings.md).
[A `link` failed beside an `unlink`](bugs/link-fails-beside-an-unlink.md). [Constant moves](bugs/constant-moves-starve-calls-in-a-directory.md) starved calls. The code before these fixes passes both.

These differences were left alone:

- A `flock` upgrade that does not block, and fails, keeps its shared lock. Linux drops it.
- A time that is set between a store to a mapping and its `msync` is replaced, as POSIX allows.
- While another mount's commit has not returned, a `read` can show bytes that are still beyond the end for a mapping or `sendfile`. A `stat` ends that.
- The position after an append is the kernel's guess if another mount has truncated the file, as it is if another has appended.
- Three renames of a directory that two mounts kept moving gave `ESTALE`, though the daemon could inspect them, and so did one before these fixes began. We did not trace that.
  Under a daemon that could not, such constant moves gave `ESTALE` in about every second run, and waits of up to 17 s.

## Real programs under faults

Throwaway scripts ran git, make with two linkers, cargo, SQLite in four journal modes, LMDB, vim, rsync, tar, `cp`, Python, `tail -f` and `tarn batch` on two to four mounts, as root and as another user.
Some daemons were in a pid namespace of their own, and some lacked the capabilities to inspect their callers. About twenty runs, most of two minutes, added pauses and cuts of 1 to 35 s, outages, slow and flaky stores,
kills, SIGTERM, killed programs, forks and `tarn gc`. Another 71 short scenarios were compared with a local disk and with ae38934, and 13 on a full volume with ae38934.

At the end of each run every database was intact and had every commit that it had synced, `git fsck` and `tarn fsck --data` passed, and no build had given a stale program. Nor did six forks of a busy volume hold a damaged database or repository.
No daemon panicked or hung. Two minutes after a run, the daemons had 23 and 67 MB, 3 threads and 24 descriptors, and made two requests in 10 s between them, much as ae38934 did.

They found [commits lost when a SQLite program is killed](bugs/killed-sqlite-leaves-half-a-transaction.md), [intact databases called corrupt](bugs/sqlite-calls-an-intact-database-corrupt.md),
[an LMDB database that could never be opened again](bugs/idle-lmdb-cannot-be-opened-again.md) and [rewrites that failed each other in containers](bugs/unseen-rewrites-fail-each-other.md). All four are mended.

These were left alone:

- Under daemons in containers, a `>` that races with another mount's `>>` can still fail with `EINTR`, which a shell does not repeat. So `dd conv=notrunc`, and the `cp` that makes a file, can fail beside another writer
  ([why](bugs/unseen-writes-at-the-end-fail.md)). ae38934 gave no error.
- A lapse kills every program that has a SQLite database open in WAL mode, or an LMDB database, with `SIGBUS`. For SQLite we saw ae38934 do the same.
- One `mv` gave `ESTALE` in a directory that other mounts kept moving, under a daemon that could not inspect it. We did not trace that.
- Twice rsync never ended after its daemon had been stopped or killed. All its processes were in `poll`, and none in a call on the mount.

## Rival mappings, logs and wholesale removals

The programs of the first hunt ran again on the later code, for about 400,000 calls with no mismatch. Three more were written for filler, guards and wholesale removals. The machine was overloaded throughout.

| What was compared | How much |
| --- | --- |
| Two or three mounts claimed bytes of one file, of up to 45 MB, until their next commit. They made scattered stores, writes, holes, truncations and appends, and checked by `read`, mappings and `sendfile`. Some runs added pauses, cuts, outages, kills and `tarn gc`. | About 1,000,000 calls |
| One mount wrote beyond the end of a log while others appended and followed, with and without the same faults. No confirmed record was lost, doubled or moved after it had been read. Every refused write had a follower. | 150 runs, 57,000 records |
| Truncations and holes over 266,000 fragments, with writes, stores, another mount's append, a pause or `tarn gc`, and then a crash and `tarn fsck --data`. In one run the model put an append in the wrong place. | 19 runs |

No confirmed byte was lost, and no daemon panicked. The first program found [commits that another mount's could starve](bugs/other-mounts-commits-starve-scattered-stores.md), and
[a transaction that took 73 s](bugs/scattered-changes-over-deleted-fragments-stall-a-mount.md). Both are mended. It lapsed a mount five times before that: once in that transaction, once by pausing
a mount whose unsaved `truncate` then met another's commit, as documented, and three times in one workload, whose 41 runs after the fixes all passed.
It also found that a truncation keeps the rest of a page to which another mount has stored (`truncation-keeps-the-rest-of-a-stored-page`). That was always so, and no fix has been tried.
Later runs cut files only at the start of a page.

## The store, upkeep and the commands

A throwaway program mixed random edits on up to three mounts with `tarn gc`, snapshots, forks, exports, `tarn fsck --data`, `move-log`, `destroy`, kills, signals and pauses, and compared every relative with a model.
It held removed files open or mapped, also on a mount with read-only keys, and spoilt the disk caches. Its runs added the store's own faults, a gateway's false answers, commands that were killed or given damaged objects,
or an upgrade from ae38934 or 71999aae on the way. Eleven runs of three to four minutes made about 7,000 edits and 900 such steps. No file was lost or wrong, and nothing panicked.

These held too:

- 72 pairs of an uncommitted edit and another mount's change ended the same with and without two compactions before the close, in four set-ups.
- A file with [generations of extents](../docs/format.md#keys-and-values) went through snapshots, forks, a crash, `tarn gc` and `destroy`. ae38934 refused exactly the relatives that had format 6.
- Nine ways to end a daemon with uncommitted files saved all that ae38934 did.
- 13 volume names with spaces, quotes and the like passed the checks on the store's answers, and `upgrade.py` passed from both earlier builds.

A slow store showed [an unmount that was taken for a crash](bugs/slow-store-makes-a-crash-of-an-unmount.md) and [a first snapshot that starved](bugs/first-snapshot-starves-on-a-slow-store.md). Both are mended.

One thing was left alone. If ae38934 destroyed a volume that had a fast log and forks, its name stays taken after the last fork, until `tarn destroy` is run on it again, as the error says.
Its head looks like that of a run which was interrupted, and so may be all that names a log which still exists.
