# Outside suites after the split of `fuse`, the tagged format and `tarn run`

Those changes touched every request, so somebody who wrote none of them repeated [the earlier runs](promise-checks.md#outside-suites-at-ead46306), on Linux 7.3 at a load average of 140 to 640.
Both commits have `tarn run`, and e98e1a1a adds the cheaper second copy. The scripts used a release build in place of their debug one.

| What ran | Commit | Result |
| --- | --- | --- |
| `cargo install --locked --git`, outside the checkout | e98e1a1a | It installs. The other runs of this commit use that program. |
| 181 generic tests of xfstests | e98e1a1a | All pass. |
| Its ten slow ones: 069, 074, 089, 127, 476, 521, 522, 551, 616 and 617 | 4d50c3d3 | All pass. |
| `scripts/conformance.sh` | 4d50c3d3, and all but fsx again at e98e1a1a | All six pass. |
| `scripts/demo.sh` with no terminal, and `scripts/test-container.sh` | 4d50c3d3 | Both pass. |
| `upgrade.py`, `upgrade_forks.py` and `upgrade_beside.py`, from a8b8603e | 4d50c3d3 | All hold. `next_release.py` was not run. |
| The checker's `runs`, seed 1 | e98e1a1a, then e9f19cff | **It failed at the first**, where a server lost the connection that it had accepted. `closing-a-listener-drops-what-it-accepted` fails there too. Both pass at the second, which has its fix. |

xfstests ran in batches, each with new volumes on a store with no latency, and `tarn fsck --data` found all 66 volumes sound. `/proc/sys` was read-only, so the tests' dropping of caches did nothing,
and the kernel's log was not checked. As before, 306's remount allows devices, and 366 ran without its precondition on alignment.

## Reproducers on Linux 6.18

We ran 27 new or newly fixed cases under emulation, at those two commits, and **23 hold**. A case that takes a second natively took up to 150 s, and two of the 23 ran out of time at their first try.
One guest died of an `int3` in its kernel's network code, which we take for the emulator's fault. No case showed wrong bytes, but **four have not been shown to hold on 6.18**:

- `slow-looks-keep-a-mapping-readable` waited over 10 s for pages, which then came with the right bytes. It holds natively, where it delays each read of the head by 1 s. With 1.2 s, pages are often seconds late on 7.3 too,
  and the mount reads the head about ten times a second. So on a busy machine the waits begin before the documented 1.4 s.
- `stale-pages-after-a-slow-look` ran out of time. It waits for a page under the same delay, with no limit. Run alone, it never reached its rewrite, and the notifying threads were waiting for the lock of a page.
- `unmapping-amid-a-write-tears-it` ran out of time, and `two-runs-see-each-other-at-once` missed its 5 s. Run alone, the first got `EIO` from the side mount that it pauses, as it would after a pause of over 30 s. Slowness would explain both, but we did not prove it.

## At 7bab061e

**The outside suites were not repeated for the last check**, so the results above say nothing of `fuseblk` mounts.

In a fresh clone, `scripts/demo.sh` passed with no terminal, and `cargo build --locked --workspace --all-targets` succeeded. The clone was of a trial merge, whose crates differ from those of 7bab061e only in the CSI driver and its test.

These were planned for that check, and time ran out before they began:

- xfstests and `scripts/conformance.sh`.
- `scripts/test-releases.sh`, and `tarn copy` and `tarn detach` of volumes that a8b8603e wrote.
- `scripts/test-policy.sh`, `scripts/test-stores.sh`, and the parts `open` and `mirror` of `scripts/test-long.sh`.
- `cargo install --git`, and `packaging/deb.sh` and `scripts/check.sh` in a fresh clone.
