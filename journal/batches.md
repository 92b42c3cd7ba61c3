# Batches and rebuildable directories

A durable close takes one PUT, so a `git clone` of Django took about four minutes and 26,000 PUTs. The
only way out was `--async-close`, which also gives up an editor's saves on the same mount. We wanted a
user to be able to move the promise for just the work that does not need it.

The mechanism was there already: a close that commits and does not wait. The work was in deciding
*which* closes those are, such that every doubt ends in a durable one.

## Which process is closing?

A FLUSH request names a thread, a user, a group and a lock owner, and nothing else. We built only the
last of these options. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Walk the closer's ancestors in `/proc` | It reads a file for each generation on every close. An ancestor can exit, and its id be reused, during the walk. Orphans need a subreaper. |
| A process group or a session | Shells and build tools make their own, and a new one would take the terminal from the command. |
| A cgroup, a namespace or a supplementary group | Each needs privilege, or changes what the command may do. |
| An environment variable, or `LD_PRELOAD` | `env -i` and static binaries lose it, and reading `/proc/PID/environ` needs the right to trace the process. |
| **A resource limit that Linux ignores, `RLIMIT_LOCKS`** | Every descendant inherits it, setting it needs no privilege, and the daemon reads it with one `prlimit`. |

The closing thread is blocked in our request, so its id cannot be reused while we look. The mount draws
the tag at random. In our first design the command chose it, so that one tag could cover several mounts.
But then anybody could have begun a batch with the value `unlimited`, or with the tag of somebody's
leftover server, and made other people's closes unsafe. A batch therefore covers one mount.

The tag counts only while the directory handle on which the batch was begun is open. When `tarn batch`
dies the kernel releases that handle, so no timer is needed. The requests are ioctls on that directory,
because the daemon's socket is closed to other users and absent from containers.

A daemon in a pid namespace of its own gets 0 as every caller's id, and we found nothing else in a request
that a process inherits. There `tarn batch` warns and the closes stay durable. Marks do work.

## How does it learn of a loss?

Committed changes are lost only when the mount lapses or dies, so the end of a batch waits for the whole
mount, and fails if the mount has lapsed since the batch began. That is coarser than tracking each file,
but it also covers renames and removals, and costs nothing for each close.

Two kinds of write are not committed when the command ends, and each has a test. One is a store through a
mapping after the last close. The other is a write whose close failed, which the kernel reports to nobody
when a process exits. So a batch remembers the writable handles that its members have closed, until the
kernel releases them, and commits or fails for those.

The checker runs short batches beside its usual programs. With the final wait taken out, it reports 80
violations in the `batches` scenario.

## Where does a mark live?

A flag that new files inherit, as with `chattr`, would stay on a file that is moved out of `target`, and
would vanish with `rm -rf node_modules` or `cargo clean`. So the mark is on the *name*, and each close walks
up from its file's directory. All marks are kept under the root inode, so `tarn status` need not search for
them, and on a volume with none a close makes one empty scan.

A file does not know its directory, so the mount remembers the name by which each file was last found,
in a table of 1,024 slots, and checks that entry at the close. If that check has to wait for a lease, it
runs beside the ordinary wait for the store, and whichever ends first answers the close.

## How long do closes gather?

`git clone` of Django in a batch, one run each on a busy machine:

| A deferred close is sent within | Seconds | PUTs |
| --- | --- | --- |
| 25 ms, as `--async-close` had it | 10.0 | 381 |
| **100 ms** | 9.6 | 114 |
| 1 s, like changes that nobody has closed | 9.8 | 34 |

The delay bounds what a crash takes from a rebuildable directory, and how late other mounts see a
directory's new time. We chose 100 ms for all three ways of deferring.

## What is left is the path walk

With the PUTs gone we expected compression and commits to dominate. They do not: closes take half a second
of the clone. Nine requests in ten are the kernel's LOOKUP and GETATTR for each part of each path, about 43
for each file of the clone, and twice as many for each of pip's. [The benchmarks](earlier-figures.md#results-in-a-batch)
have the figures, and every target for time was missed.

To check that diagnosis we ran the same batches on the prototype in 67efd13, which unsafely lets the kernel
keep directories' names and skip permission checks. One run each, on a busy machine:

| | Requests | With the prototype | Times a local disk | With the prototype | Target |
| --- | --- | --- | --- | --- | --- |
| `git clone` | 331,000 | 68,000 | 11.5 | 6.0 | 5 |
| `npm ci` | 364,000 | 72,000 | 2.8 | 1.7 | 2 |
| `pip install` | 854,000 | 118,000 | 3.3 | 1.6 | 2 |

So the miss is nearly all the price of [asking the daemon every time](kernel-caching.md).
