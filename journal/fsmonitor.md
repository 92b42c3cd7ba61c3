# Git's hook compares the index with the volume, and keeps no history

**The problem.** `git status` looks at every file and lists every directory. In Django's 6,809 files that
was 181,000 requests from the kernel and 4 s, against 0.04 s on a local disk. Git can instead ask a
hook (`core.fsmonitor`) what has changed since a token that the hook gave it earlier, and trust the rest.
Git keeps that token in its index, which every mount shares and which outlives a pause.

## The plan that we dropped: a token that is a position in the volume

The hook would wait for all that any mount had committed, add this mount's uncommitted writes, and list
the paths changed since the token's position. We did not build it, for three reasons.

1. **It can be wrong for good.** Git looks at a file *after* the hook has answered. If a program on that
   mount begins a write in between, `git add` stores those bytes and marks the file as trusted. The write
   is uncommitted, so it is in no position of the volume, and if its mount crashes it never will be.
   We staged this on two real mounts, with a script for a hook that gave the answers which a perfect history
   would give. On the second mount git said `M  README.rst` with the hook, and `MM README.rst` without.
2. **The volume keeps no history.** A fold merges batches into runs, and a sweep rewrites those. Answering
   after a pause would need a new stored log, with its own cleanup, or else "everything" after each sweep.
   A change also names an inode and not a path, so a cold mount would first have to read every name.
3. **The barrier would be a new message** to every mount, for batches that are not yet durable. It
   would wait for a stalled mount that holds nothing in the repository.

A token that is a digest of the tree avoids the last two, but not the first. Nor can it name a file that
has been removed, and it would have to read directories that git ignores, such as `node_modules`.

## What we built

Git's index is already a record of the tree: it holds the `lstat` of each file, and of each directory
whose untracked files it has cached. The hook reads the entries that git is about to trust, and asks
the daemon for the same attributes, 128 paths to an `ioctl`. It names those that differ.

- Each answer comes from an ordinary transaction, so leases are the barrier. Uncommitted writes, hard
  links, moved directories, lapses and pauses need no code: the hook sees what `lstat` would see. The protocol and the
  stored format are unchanged, and the daemon keeps nothing.
- The hook also takes a lease on each directory's names, because a directory's time takes none. Without
  that, a test misses a symbolic link that another mount has just made.
- The token is random. It only shows that the index which the hook reads is the one that git has read.
  If it is not, or the index is split, or the work tree is not on Tarn, the hook answers `/`, and git looks at everything.
- We chose an `ioctl` over the daemon's socket, which hears only root and the mount's owner and is not
  in a workspace's container. So the daemon checks the right to search each directory. Where that would depend on a
  supplementary group or a capability it says nothing, and git looks for itself.
- The index is parsed by hand, in 200 lines, because the hook needs the insides of two extensions and little else.

The price is that the work grows with the repository and not with the change: about 3 µs a path, or 35 ms
for Django's 10,000. Asking from two threads took 39 ms, since they met at the mount's lock.

**One race is left.** A single git command can write the index twice under one token, as a rebase does. Another
git that reads the first, while its hook reads the second, can miss a file which that command has just changed. Commands
that change the index lock it first, and `git status` does not store an index that has been replaced meanwhile. The next
run compares afresh, so the mistake does not last.

## What is left of the wait

`git status` creates `.git/index.lock` and closes it, even when it has nothing to store. That close is
durable, so it waits for a PUT. With a hook that did nothing but print a token, which is the floor for any design,
4370cc6 took 74 to 112 ms on the 20-80 ms store, and 37 to 43 ms with `--no-optional-locks`. So
even an empty hook barely reaches twice a local disk's 40 ms on that store. Ours takes 98 ms, and 53 ms with that flag
([the figures](earlier-figures.md#git-status-with-its-hook)).

After a cold resume git reads `HEAD`, `config`, `packed-refs` and a pack one after another, and each
was a trip to the store of its own in a trace. A session that reads so few chunks leaves no resume hint.

## A side effect

`tarn umount` began to fail after one `git status` in ten. On Linux 7.3 git's threads keep a mount busy for 10 to
200 ms after they end: a tmpfs could not be unmounted in 99 tries of 100, and could in 15 of 15 with `core.preloadIndex`
off. With the hook, git exits within that time. So `tarn umount` now keeps trying for two seconds.

## A run no longer turns it on

A run used to set `core.fsmonitor`, `core.untrackedCache` and `checkout.workers` for every git. We had guessed that a truthful hook cannot make git wrong, and had tested
only changes that were made *between* git's commands. Testers then found seven bugs, of which [one lost a confirmed save](bugs/git-am-in-a-run-overwrites-a-confirmed-save.md).

| Option | What came of it |
| --- | --- |
| Answer `/` to any git that changes files | A tester tried a hook that always does. `git am` still lost the save, since git marks what it has looked at once as unchanged. |
| Keep only the untracked cache | It stays in the index, and hides files from a git that has no hook. |
| Keep only `checkout.workers` | `GIT_CONFIG_COUNT` stops git under a tool that filters variables, and `GIT_CONFIG_PARAMETERS` would override the user's own setting. |
| **Set nothing** | Git in a run is the git that the user has outside. |

The manual now advises the hook for `git status` alone, through an alias, and never the cache. A git that has no hook ignores the marks that such a status leaves in the index.

The price is that `git status` in a run looks at every file and lists every directory, and a checkout has one worker. A prompt's `git status` therefore holds `index.lock`
for longer, unless it has `GIT_OPTIONAL_LOCKS=0`.

## Removed

The hook is gone, with the bulk `stat` behind it, about 900 lines. It had eight bugs after f13bc70f. Git trusts any hook for the whole of a command, so `git am` could overwrite a save, and the hook had come to inspect
and end its own caller. By reasoning it could also miss a file when the index was rewritten twice. Runs had already stopped using it.

A stub that tells git to look at everything was considered, so that aliases would stay quiet. But git trusts that just as far, and a stub would leave a harmful setting in place unnoticed.
With no such command, git prints the error and looks at everything, so `git status` stays right and the setting gets removed.
