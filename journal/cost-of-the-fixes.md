# What the fixes cost

[The fixes](bugs) add waits for the store, looks at `/proc` and copies of mapped pages. We have not tried to win that time back.
Each bug's file has its own cost, and this one has the sum.

## The main job

These are cold rounds of `tarn-bench resume --mounts 1,25 --resumes 1 --cold-only`. The two builds took turns, three times each, on an otherwise
idle virtual machine of 32 cores. 5a015242 has all the fixes.

| Seconds: median (worst) | ae38934 | 5a015242 | Median's change |
| --- | --- | --- | --- |
| The whole wait, 1 mount | 26.1 (26.6) | 26.6 (26.9) | +2% |
| The whole wait, 25 mounts | 21.5 (21.5) | 22.3 (22.4) | +4% |
| The daemons' processor time, 1 mount | 10.5 (11.0) | 11.7 (12.5) | +11% |
| The daemons' processor time, 25 mounts | 17.0 (18.3) | 20.5 (20.9) | +21% |

Three runs give no p99, and sets differ. These are the earlier ones, each with more of the fixes than the one before. Nothing since b3f5f688 was meant to make Tarn quicker,
so its 4% and 11% are as likely a figure on a busier host.

| Seconds: median (worst) | ae38934 | 1d336bd | ae38934, again | 0eb4483 | ae38934, again | eb2fe79 | ae38934, again | ba031be2 | ae38934, again | b3f5f688 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The whole wait, 1 mount | 25.7 (25.8) | 26.0 (26.2) | 25.6 (25.7) | 27.1 (27.1) | 25.5 (25.7) | 26.7 (27.0) | 26.0 (30.6) | 27.6 (31.2) | 25.7 (25.7) | 26.8 (27.0) |
| The whole wait, 25 mounts | 20.8 (21.2) | 21.5 (21.9) | 20.8 (21.6) | 21.5 (22.1) | 21.1 (21.4) | 22.3 (22.4) | 21.5 (21.6) | 23.1 (23.3) | 20.8 (21.6) | 23.2 (25.7) |
| The daemons' processor time, 1 mount | 9.92 (10.2) | 10.8 (11.3) | 10.0 (10.1) | 12.0 (13.2) | 9.57 (9.75) | 11.7 (11.7) | 10.8 (18.2) | 13.1 (21.0) | 9.94 (10.5) | 11.6 (12.1) |
| The daemons' processor time, 25 mounts | 16.7 (17.4) | 19.7 (20.0) | 16.9 (18.5) | 18.7 (21.3) | 15.8 (16.2) | 19.6 (21.3) | 17.4 (20.5) | 22.8 (23.0) | 16.1 (18.8) | 24.8 (33.1) |

The number of PUTs is within 7% of what it was. In the second set the hypervisor kept 0eb4483's runs waiting for longer (20 to 89 processor-seconds a run, against 1 to 26),
so some of that difference is the machine's. Its least disturbed run took 25.5 and 21.5 s. In the last two sets, the third pair of runs had a busier host, and so had b3f5f688's second run.
Its least disturbed run took 26.6 and 22.2 s, and 11.6 and 20.1 s of processor time.

## What the main job does not show

- [Giving up an exclusive lock](bugs/sqlite-commit-rolled-back-after-a-cut.md) waits for a PUT if its mount has unsaved changes.
- [Writers wait](bugs/checkpoint-backlog-stalls-resume.md) when checkpoints are far behind.
- [Stores through a mapping](bugs/mapping-overwrites-other-mounts-bytes.md) are slower, and so are [the reads of a process that has one](bugs/read-into-mapping-lost.md).
- **Requests.** While any file is mapped, [the head is swapped every 0.6 s](bugs/stale-pages-after-stall.md), and not every 6 s, even if the volume is idle.
  A read-only mount with no steward [makes a GET every second](bugs/read-only-open-file-reclaimed.md) while it has a file open.
- **A fast log** takes [one more GET for each segment](bugs/emptied-log-confirms-commits.md). A small save went from 11 to 20 ms.
- **Reads** take [a look in `/proc`](bugs/large-read-mixes-two-commits.md). A cached one of 4 KiB went from 14 to 24 µs.
- **A `stat` of a directory in which other mounts are writing** [takes a lease](bugs/git-status-trusts-a-late-directory-time.md), and went from 4,100 to 250 a second.
  Under a daemon that cannot see its callers, so does every path through it: 1,600 to 190.
- **git** [waits for a PUT for each lock file](bugs/git-lock-outlives-its-command.md). `git commit` went from 440 to 576 ms.
- **`chown`** [waits for the other mounts](bugs/unseen-root-is-taken-to-have-capabilities.md). With four, a `chown -R` took 3 to 5 s instead of 1.8.
  So does [a deferred close of a shared file](bugs/io-uring-read-false-end.md), for up to 16 ms. Both wait for up to about 2 s if a mount has stalled.
- **Locks and moves.** [Refusing a lock](bugs/lock-held-after-its-process-has-ended.md) takes two more round trips. The first call in [a directory that another mount has moved](bugs/dot-dot-is-old-parent.md) waits for
  several of the daemon's own. [A layer of overlayfs](bugs/overlay-goes-through-a-moved-directory.md) has no cached names.
- **In an outage**, a program [stops at its next touch of a mapping or a shared library](bugs/stale-pages-after-stall.md), where it used to run on from cached pages.
  [An unlock](bugs/failed-unlock-frees-a-lock-in-use.md) and [some write-backs](bugs/outage-loses-revoked-stores.md) wait to its end. A call that comes within half a second of another's timeout [can fail at once](bugs/calls-wait-beyond-40-s.md).
- **After a failure.** A resuming mount [can wait for up to 30 s](bugs/redo-misses-what-an-earlier-steward-knew.md) for another that is away. While a mount is away, [an open for writing](bugs/late-removal-takes-an-unheard-open.md) takes a round trip to the steward.
  Recovery takes [about 2 s more](bugs/cut-off-successor-suspends-the-rest.md) if most mounts die together, and after a crash of all, `tarn gc` and `tarn quota` [start 1.6 to 8 s later](bugs/gc-behind-a-firewall-lapses-healthy-mounts.md).
- **Memory.** A mount can take up to 64 MiB more for [long reads](bugs/large-read-mixes-two-commits.md), 64 for [staged pages](bugs/mapped-save-is-half-done-after-a-crash.md) and 32 for [copies of mapped pages](bugs/many-small-mappings-lose-their-pages.md).
- **Quotas.** So that a rewrite always fits, [`O_TRUNC` frees no room](bugs/rewrite-finds-its-room-taken.md) while its descriptor stays open.
- Some commits that silently destroyed another mount's bytes now fail, and some stalls that silently undid its work now lapse a mount.
  A few of those errors are needless, and [the known issues](../docs/known-issues.md#stalls-and-lapses) list them.

Those timings are rough. Most are from a busy machine, and several compare a release build before with a debug build after.

## The later fixes

These came after 71999aae.

**Time**

- **After every resume**, for 1.65 s, a close, fsync, unlock or truncation that changes an older file in place [waits](bugs/polling-mount-keeps-old-pages.md), and so do the closes behind it.
- **A rename that puts old times in another's place** [waits for a PUT](bugs/make-misses-old-times-put-in-place.md). An `rsync -a` that replaced 30 files went from 3.4 to 4.9 s, and from 0.2 to 1.8 s under `tarn batch`.
- **A write beyond the end of a shared file** takes [a guard](bugs/crash-fails-a-write-beside-appends.md): one round trip for each commit, and one for the next mount that reads the appends.
- **`truncate`** [waits for the other mounts' kernels](bugs/truncate-outruns-other-mounts-mappings.md). A close waits for up to 0.3 s for [those of writers that their daemon cannot see](bugs/unseen-write-after-growth-fails.md).
- **Scattered stores to a mapping** can be [uploaded again](bugs/scattered-stores-outnumber-a-commit.md), and their commit can [hold other mounts up](bugs/other-mounts-commits-starve-scattered-stores.md) for about a second.
- **A call that the daemon cannot judge** can [keep other mounts from its inodes](bugs/unseen-root-loses-races.md) for 300 ms, and does so for [40 ms after its second try](bugs/two-unseen-roots-lose-races.md).
- **Stores to a mapping** are [written back before a rename, link, unlock or change of attributes](bugs/rename-publishes-zeros-for-mapped-stores.md), which drops the file's pages.
  If the mapping has outlived its descriptor, [other mounts' calls on the file take a round trip, and later closes wait for its commit](bugs/last-unmapping-commits-late.md).
- **One more PUT** for [each SQLite transaction under a lock directory](bugs/sqlite-with-dot-file-locks-loses-commits.md), [an `fsync` after a new link](bugs/fsync-skips-a-link-in-its-path.md) and [a link that is made anew](bugs/make-misses-a-link-in-a-remade-directory.md).
  [Each open for writing](bugs/exit-frees-a-lock-before-its-data.md) reads `/proc`, and [setting a directory's time](bugs/resumed-touch-loses-its-chosen-time.md) takes a lease on its names.
- **Commands.** After a crash, [`tarn destroy` and `tarn move-log` watch the volume for 32 s](bugs/destroy-after-an-outage-takes-a-mounted-volume.md), and `tarn gc` does so for every 16 dead pins. [An import](bugs/import-misses-a-moved-file.md) walks its tree twice.
  The first resume after an upgrade [has no hint](bugs/copy-reads-its-originals-hint.md).
- **Small additions.** [`unlink` and `rename`](bugs/link-fails-beside-an-unlink.md) look at their name once more, and [a directory's move](bugs/moved-directory-shows-a-made-up-name.md) takes one more lookup.
  [A removed file that is still held](bugs/thousands-of-nameless-files-count-twice.md) costs a message to each mount. A read-only mount with no steward makes a GET every 0.6 s while it is in use.
- **Memory.** The [sentinel](bugs/stale-pages-after-daemon-ends.md) takes 1.1 MB and not 0.1. Under attack, a daemon can have [about 1,600 more threads](bugs/stalled-callers-take-the-threads.md).

**Availability**

- **A program with a mapping or a shared library** [stops while its daemon is paused](bugs/stale-pages-after-daemon-ends.md), and gets `SIGBUS` as soon as the daemon has ended, even for an upgrade.
- **On a slow store**, a mount that fails [holds the others' writes up for up to 10 s](bugs/slow-store-serves-nothing.md). So can [a steward whose own route is slow](bugs/stalling-steward-lengthens-read-leases.md).
- **After a crash of every mount**, one on another machine [starts 8 or 9 s after the last renewal](bugs/mount-behind-a-firewall-lapses-healthy-mounts.md) at the soonest, where it took 0.4 s. Some other recoveries take [0.9 s longer](bugs/new-steward-blames-its-only-peer.md).
- **A resuming mount with an unsaved removal** can [wait for up to 30 s](bugs/late-removal-takes-a-stewards-open.md) after a change of steward, which can fail its calls. With only two mounts, any crash of the steward does that.
  For the 30 s that a mount is absent, [the first open of an older file for writing](bugs/late-removal-takes-a-rejected-mounts-open.md) takes a PUT (100 of them took 3.3 s and not 0.1), and [each checkpoint](bugs/crash-at-a-checkpoint-voids-the-witnesses.md) a message to every mount.
- **After a steward's stall** on a volume with read-only mounts, [closes in place wait for 1.65 s](bugs/stale-pages-beside-a-silent-steward.md), and [a write beside unread appends can be refused](bugs/append-moves-after-its-poller-has-gone.md).
  A stalled mount whose commit moves appends [lapses if another may have read them](bugs/resumed-commit-moves-a-read-append.md).
- **A mount that has lost the store** while it owes the commit of a mapping [fails other mounts' calls on that file](bugs/late-commit-without-a-store-holds-up-other-mounts.md).
- **A program that has been left behind in a moved directory** [cannot lock it](bugs/left-behind-program-cannot-open-its-directory.md) while another has it open.
- **While the store refuses segments**, a rename that waits for it holds up listings of its directories for up to 40 s. A `write` from a mapping [fails after 40 s of an outage](bugs/waiting-fault-outwaits-deadline.md), where it used to wait.
  A `sendfile` that holds up a write [shares that write's deadline](bugs/write-behind-a-later-sendfile-outwaits-deadline.md).
- **Under a daemon in a container**, a lost lock [stops every writer](bugs/lost-lock-stops-other-unseen-users.md) after a rejoin. Racing appends with `RWF_APPEND` [fail a quarter of their fsyncs](bugs/unseen-write-after-growth-fails.md), against 3%.
- **Quotas.** A dead machine's uncommitted writes [count for 30 s](bugs/stalled-rewrites-take-a-volume-over-its-quota.md) and not for 2. [A synced `O_TRUNC`](bugs/synced-rewrite-finds-its-room-taken.md) frees no room.
  Near twice the limit, [only writes in place](bugs/close-fails-at-twice-the-quota.md) are accepted.

**Answers**

- A failed read of one of SQLite's files [gives `ENOLCK`](bugs/sqlite-calls-an-intact-database-corrupt.md), where the documents promised `EIO`.
- A write at a size that moved appends have overtaken [gives `EIO`](bugs/write-at-an-old-size-meets-a-moved-append.md), even if the overwrite was meant.
- So that two mounts' `>` do not fail each other in containers, [a record with `RWF_APPEND` just after `O_TRUNC`](bugs/unseen-rewrites-fail-each-other.md) can be lost there again, as at ae38934.

## The last fixes

These came after 9335c3d8, and change no format or message.

- **Writes that are [kept through an outage](bugs/long-outage-drops-writes-at-an-unseen-exit-or-an-exec.md)** stay in memory, and can [fail the mount's other closes](bugs/kept-writes-without-a-store-fail-other-closes.md) while it has no store.
  Under a daemon in a container, they [include those whose `close` gave `EIO`](bugs/unseen-failed-close-is-committed-much-later.md). An unmount [waits 40 s for each such file](bugs/umount-in-an-outage-waits-for-each-file.md).
- **More writes beside another mount's appends give `EIO`**, where a record used to [move](bugs/write-over-an-own-append-moves-with-it.md) or [be split](bugs/large-append-is-split-after-a-truncation.md) in silence.
  [Some of those errors are needless](bugs/truncation-fails-a-write-between-two-appends.md).
- **A redo [dates more files afresh](bugs/make-misses-a-file-in-a-directory-made-for-one-moved-aside.md).** That can [hide another edit from `make`](bugs/make-misses-an-edit-behind-an-output-whose-namesake-was-read.md), or [lapse a mount that stalls twice](bugs/two-stalls-lapse-over-a-links-old-target.md).
- **After SIGTERM**, a program [can no longer remove its temporary files or lock files](bugs/sigterm-empties-a-file-that-vim-is-saving.md).
- **An `open` of a moved directory** [gives `ENFILE`](bugs/other-users-guards-leave-a-lock-two-holders.md) once a user has 64 such open.
- **A mount whose source of keys stays down** [no longer falls back on its machine's role](bugs/failed-renewal-takes-the-machines-keys.md).
- **Under a quota**, `statfs` and a refused write [can wait for up to 0.65 s more](bugs/removed-file-counts-until-its-release.md) while a removed file is open.

## Compatibility

The protocol goes from version 11 at ae38934, through 12 at d77f543, 13 at 71999aae and 14 at 0c457dc2, to 15. Mounts of different versions refuse each other, so a volume must be unmounted for the upgrade. Volumes that earlier builds wrote need no
conversion, whether they were unmounted or crashed (`tests/reproducers/upgrade.py`).

[Formats 4 to 8](../docs/upgrades.md#levels) are new, and earlier builds refuse them. A volume has 4 or 5 only for a while, and 7 only
[from being closed with a suspended writer](bugs/steward-change-lapses-without-conflict.md) until it is next mounted. It has 8 only [while its store is slow](bugs/slow-store-serves-nothing.md). It has 6 for good, once [a truncation or a hole has removed over 262,144 fragments](bugs/fragmented-file-cannot-be-emptied.md).

Some changes need no new format. [A quota's reservations](bugs/rewrite-finds-its-room-taken.md) and [what a volume held when its limit was set](bugs/close-fails-at-twice-the-quota.md) have new keys, which earlier builds ignore. They read [a lock's traces](bugs/shared-lock-lapses-stalled-mount.md) as void locks,
and leave alone a regular file's `device`, into which [its count of rewrites](bugs/rewrite-count-wraps.md) now carries, and which counts [its edits](bugs/wholesale-truncation-fails-beside-an-append.md) and [its moves of appends](bugs/write-at-an-old-size-meets-a-moved-append.md). [Hints have random names](bugs/copy-reads-its-originals-hint.md), which earlier builds read.
