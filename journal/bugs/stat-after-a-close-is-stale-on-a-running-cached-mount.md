# A cached mount's first lives, listings and held input (withdrawn)

**Found by** an independent hunt through e47d27c6.

| Case | How it showed, with `--cached` | Cause |
| --- | --- | --- |
| `stat-after-a-close-is-stale-on-a-running-cached-mount`, `idle-priority-stat-holds-up-a-whole-cached-mount` | A `stat` showed an old size, or a starved one held up every call. | A first LOOKUP gave a life, which no notification can end before the kernel has made the inode. |
| `heir-leaves-an-open-directorys-listing-stale` | An open directory listed its old names for ever. | An heir left the kernel's listing in place. |
| `passing-through-a-directory-lapses-a-stalled-mount` | A stalled mount lapsed needlessly. | A directory on many paths took the lease on all its names. |
| `member-that-enlarges-its-input-pipe-waits-for-ever`, `cached-run-never-hears-a-fifos-second-writer` | A run's input never came. | The keeper copied an inherited pipe, and guessed when it had been read and when it had ended. |
| `read-only-pod-of-a-cached-class-never-starts` | Such a pod never started. | The CSI driver passed both options, which conflict. |

**Fix.** None: [the option was withdrawn](../withdrawing-cached-mounts.md). A run reads its input itself.

**Test.** On plain mounts: `open-directory-lists-new-names-after-an-upgrade`, `passing-through-a-directory-lapses-nobody` and `run-takes-no-more-input-than-it-reads`.
