# The kernel goes on checking permissions

**The problem.** Nine requests in ten that real tools make are steps of a path. Each step is two: a GETATTR, on which
the kernel checks that the directory may be searched, and a LOOKUP. If the daemon checked permissions, a `stat` six deep would
be 7 requests and not 13. If the kernel also kept the names of directories, it would be 2.

**What that could gain.** The prototype in 67efd13 does both and checks nothing, so its figures are upper bounds. These are warm
runs on eight cores of a shared machine, with [followers](followers.md) and no store latency, once each.

| seconds (requests) | 4370cc6 | **the kernel checks** | nobody checks | and names are cached | local disk |
| --- | --- | --- | --- | --- | --- |
| the main job | 4.10 | **3.55** | 3.13 | 2.73 | 1.26 |
| 10,000 calls of `stat` | 7.12 | **0.98** (130k) | 0.57 (70k) | 0.21 (20k) | 0.01 |
| `git status` | 2.17 | **1.11** (181k) | 0.64 (102k) | 0.33 (35k) | 0.04 |
| `rg` | 2.04 | **0.77** (384k) | 0.60 (202k) | 0.32 (79k) | 0.03 |
| eslint | 1.19 | **0.83** | 0.63 | 0.60 | 0.41 |
| pytest | 1.88 | **1.26** | 1.14 | 1.18 | 0.95 |
| `import pandas` | 1.99 | **0.93** | 0.87 | 0.72 | 0.26 |
| `cargo build`, nothing to do | 0.23 | **0.14** | 0.08 | 0.08 | 0.05 |
| a walk of 60,000 files | 5.48 | **3.18** | 2.15 | 1.67 | 0.20 |

On the real store the main job takes over 20 s, so the two designs would save it 2% and 4%.

## Why the daemon cannot check as strictly

We meant to build it, and first had a test written that compares 28 kinds of caller with a local directory
(`posix/access.rs`). Groups and capabilities can be read from `/proc`, and a FIFO can be refused at its lookup by looking at the
caller's system call. But without `default_permissions`, `fuse_permission` allows everything except `access` and `chdir`, and these
calls then send no request at which they could be refused. We found them in the kernel's source, and did not try each.

- **`inotify_add_watch` needs no read permission.** Through `..`, or an `O_PATH` descriptor and `/proc/self/fd`, there is not even a lookup.
  Any user could learn the names that others use in a directory which they may not list.
- **A FIFO that may be read can be reopened for writing**, through `/proc/self/fd`.
- **`..` needs no search permission.**
- **The kernel hides the sticky bit from itself**, which turns off `fs.protected_symlinks`, `protected_regular` and `protected_fifos`.
- **A daemon in another process-id namespace sees neither groups nor capabilities.** It must either refuse a container's
  `fsGroup`, or trust a root that has dropped its capabilities.

Keeping the kernel's checks for the last case means keeping all that refreshes its copy of a mode. So the change would have deleted
nothing, added about 500 lines, and made a mount that all users share less safe than a local disk.

The daemon has since come to check each change *as well*, [within its transaction](bugs/sticky-directory-race-across-mounts.md).

## Why names were not cached

This is how we saw it then. The design in the second paragraph [was built later](cached-names.md), in a simpler form.

An `O_PATH` open of a cached directory sends no request, so on a mount that is stopped it succeeds after the directory has moved.
Nothing in the kernel tells the last step of a path from the others. A flag would be worth that hole if it doubled the speed of real
tools. It does for `git status` and `rg`, and for none of the other five, whose gain is 1.1 to 1.9 before any check is added. It also needs
the daemon's permission checks. `git status` has [a hook](fsmonitor.md) that is quicker still, and right.

One design has no hole that we know of, and was not built. The kernel keeps checking permissions, caches the names of directories, and the
GETATTR of a parent waits until its changed names have been withdrawn. A `stat` six deep would be 8 requests. Withdrawal needs the parent's lock,
which the waiting caller may hold, and timeouts around that lock were the cause of [the last `ESTALE`](a-node-for-each-place.md). The daemon could
expire a name without the lock, by answering its own walk with `ESTALE` so that the retry revalidates. It would then have to plant every cached
name by a call of its own too, or a late reply could undo the expiry. We put that at 350 subtle lines, for root alone, to gain 1.3 to 1.6 times on paths.
