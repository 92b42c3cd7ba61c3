# The last outside checks

These are the checks of 0.2.0 that CI does not make. They ran on Linux 7.3 as root, several at once on three cores of an overloaded machine, so their times mean nothing.
1879634e and 5ad3643e differ from 9bae2432 only in documents, comments and scripts. a86542a5, which was rebased before it landed, has the fixes of 36ee38d0. [The checks before](last-checks.md) were of 8ceece68 and bebc421f.

| What ran | Commit | Result |
| --- | --- | --- |
| `scripts/test-releases.sh`, beside a8b8603e and 8ceece68 | 1879634e | All eight runs of its five cases hold. |
| The changelog's steps, on volumes of each of those, paused and killed amid writes | 9bae2432, a86542a5 | All four hold on both. See below. |
| `scripts/conformance.sh`, on plain mounts and on cached ones | 9bae2432, 1879634e | All six suites pass on both, with stress-ng's `iomix`. |
| xfstests' 191 generic tests, on plain mounts | 9bae2432 | 188 pass, and **551 fails**. 366 skips itself, and 310 was skipped. |
| The 124 of those that take up to 6 s, on cached mounts | a86542a5 | All pass. |
| `scripts/test-kubernetes.sh` and `scripts/test-container.sh` | 9bae2432, a86542a5 | Both pass on both. The container's second run had the new recipe, with a cached mount and a run. |
| The 16 long cases that are new since 8ceece68, and the three that need an earlier release | 9bae2432 | 18 hold. `busy-daemon-keeps-growing` takes an hour, and was not run. |
| `scripts/demo.sh` with no terminal, and `cargo install --path`, in a fresh clone | 5ad3643e | Both work. |
| `cargo install --locked --git`, and `packaging/deb.sh` with `apt-get install` | 5ad3643e | Each build runs the main job at full size on five cached mounts, in runs, as an ordinary user, with every answer right. The package's `mount -t tarn` works. |
| Every command of `docs/getting-started.md`, with `--cached` and with `--best-effort` | 5ad3643e | All give what the page says. |

## Earlier volumes

Each old build imported a tree, and two of its mounts added a git repository, links, a pipe, extended attributes, owners and a file with holes. It took a snapshot and a fork, changed more, and was unmounted or killed while both mounts were saving files.
This build refused a read-only mount until `tarn level --raise 2`, which took 34.5 s for 8ceece68's crashed volume. Then every name, byte, mode, owner, inode number, attribute and time was as the old build had shown it, and every confirmed file was there.
That was so on read-only and cached mounts, with read-only keys, and in the snapshot, the fork and a copy. The fork stayed whole after a detach and its parent's destruction. The old builds then refused it, and said why.

## Failures and mistakes

- **xfstests' 551 fails with `EINVAL`, and that is Tarn's.** It submits up to 64 large writes at random offsets through Linux's AIO. Its failing batch had two at offset 127676416, of different lengths, and the error was the first one's.
  Such writes are [refused on purpose](what-a-queue-hides.md), since a kill could tear the longer. Nothing is written, and the caller is told. We kept the refusal, because the alternatives are that tear, or the code that read the ring of completions and still left one.
  `overlapping-aio-writes-are-refused` shows it, and holds on 8ceece68. A smaller 551, of 30 batches with writes of up to 16 MiB and no offset repeated, passes.
- **xfstests' 062 failed at first**, with `function asort never defined`. It needs GNU awk, and passes with that.
- **Our first start of xfstests named the machine's own disk.** Its `configs/localhost.config` overrides the environment on a host called `localhost`. It stopped at its check that the device is not mounted elsewhere, before any mount or write. Delete `configs/`, and write a `local.config`.
- **`next_release.py` noted a suspension with no fault from the rig**, at a load average of 400 to 800. The case holds. We did not trace it.
- **`conformance.sh` would have dropped the machine's caches and called its `sync`**, from stress-ng. Its suites now see `/proc/sys` and `/sys` read-only, and their `sync` is a `syncfs`. It had no way to make cached mounts, and now has `--cached`.
- **The manual built the image as 0.2.0 and pushed it as 0.1.0.** That is mended, and so are three scripts that read recipes from a page which had been split.

## How xfstests ran

It was 51346b3c, with `FSTYP=fuse`, on a store with no latency. `/proc/sys` and `/sys` were read-only, the kernel's log was not checked, and `sync` was barred, though no test tried it.
Mounts were remounted with `dev` and `suid`. 366 skips itself, since no alignment for direct I/O is reported, and passes without that precondition and without fio's disk statistics. With those it printed one `stat: No such file or directory`, which we take for fio's search of `/sys/block` while loop devices came and went. **310 was skipped**, since it clears the kernel's log.
The first runs of 074 and 476 were stopped unfinished, to leave the machine to CI, and their volumes were not checked. `tarn fsck --data` found sound every volume that it was given.

## The other long runs

- `scripts/test-policy.sh` and `scripts/test-boot.sh` pass on the code of b63bfd14. The second has an ordinary user's mount.
- At 67d5cd30, eight of the long Rust tests pass: a file of 30 GB, three of scattered writes, 50 upgrades with 50 kills, and three watchers from npm. Our limit on time ended the two long tests of merges, with no failure by then.
- The test of 1,000 crashes failed, since [stewards' terms now stay](changed-tests.md#a-cases-own-race-and-the-terms-that-stay).

## Not run

`scripts/test.sh` in the fresh clone, the parts `stores`, `cached`, `hostile` and `random` of `scripts/test-long.sh`, the older long cases, the slower xfstests on cached mounts, and the changelog's step for Kubernetes.
