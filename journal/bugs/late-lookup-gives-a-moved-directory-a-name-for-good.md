# A cached mount's lasting names were stale, or held calls up (withdrawn)

**Found by** an independent hunt through e47d27c6.

**How it showed.**

| Case | On a mount with `--cached` |
| --- | --- |
| `late-lookup-gives-a-moved-directory-a-name-for-good`, `upgrade-leaves-a-cached-name-stale-for-good` | A name stayed stale for a day after its caller had waited for a processor. Synced saves went into a directory or a file that had been replaced, and were lost. |
| `cached-mount-goes-by-a-files-old-owner` | A new owner got `EPERM`. |
| `idle-priority-lookup-fails-every-path-through-its-directory`, `waiting-removal-fails-every-path-through-a-cached-directory`, `32-bit-listing-deadlocks-on-a-cached-mount` | Every path through a directory waited, and then gave `ESTALE`. |
| `mv-of-a-directory-that-another-mount-has-renamed-gives-estale`, `earlier-restart-lets-a-cached-mount-see-a-false-loop`, `second-exclusive-rename-on-a-cached-mount-misses-its-source` | A valid rename gave `ESTALE`, `EINVAL` or `ENOENT`. |
| `rename-on-a-cached-mount-detaches-a-mount-below` | A rename detached a filesystem below its directory. |
| `watched-script-gives-text-file-busy-on-a-cached-mount` | A watched script gave `ETXTBSY`. |

**Cause.** A LOOKUP's reply takes effect whenever its caller next runs, and withdrawing a name needs its directory's lock. The LOOKUP that was no longer sent had also refreshed the owner, and shown the daemon a rename's source.

**Fix.** None: [the option was withdrawn](../withdrawing-cached-mounts.md).

**Test.** `cached-option-is-refused`. On plain mounts: `calls-by-path-go-by-the-new-owner`, `waiting-removal-holds-up-no-other-path`, `mv-of-a-renamed-directory-succeeds`, `earlier-restart-shows-no-false-loop`, `repeated-exclusive-renames-find-their-sources`, `rename-spares-a-mount-below` and `replayed-write-leaves-a-program-runnable`.
