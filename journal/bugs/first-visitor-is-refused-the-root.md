# The first user to enter a new mount got a false `EACCES`

**Found by** a measurement of e47d27c6 on 25 machines, at three times their packed load. Starting `make` or `sh` in the workspace failed seven times, on the three workers that were swamped.

**Cause.** The kernel makes a mount's root with mode 0 and root as its owner, and learns better from the first GETATTR. It discards that reply if the inode has been invalidated since it asked, and checks by what it has.
The daemon guards against that for every *change* of mode or owner, but took the first attributes of any inode for ones that the kernel had. That is true of every inode but the root.

Two ways to have the reply discarded were reproduced, each with a caller that gets no processor for a moment:

- On a cached mount, another mount makes a name in the root before the caller has taken its reply. That failed in 3 runs of 3, and the same held on a plain mount. The measurement had cached mounts, so this is probably what it met. Its logs were not kept.
- On any mount, root changes the directory's times, mode or owner meanwhile. The daemon then has other replies discarded, to keep [its stamp](../../crates/mirror/src/mirror/stamps.rs). That outlived `--cached`.

**Fix.** The root's first attributes count as a change. So the first request for them waits until a call of the daemon's own has seen the kernel take them.

**Cost.** One call on another thread, once for each mount.

**Test.** `first-visitor-is-refused-the-root`, which failed in 5 runs of 5.
