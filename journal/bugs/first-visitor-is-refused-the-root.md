# The first user to enter a new mount got a false `EACCES`

**Found by** a measurement of e47d27c6 on 25 machines, at three times their packed load. Starting `make` or `sh` in the workspace failed seven times, on the three workers that were swamped.

**Cause.** The kernel makes a mount's root with mode 0 and root as its owner, and learns better from the first GETATTR. It discards that reply if the inode has been invalidated since it asked, and checks by what it has.
The daemon guards against that for every *change* of mode or owner, but took the first attributes of any inode for ones that the kernel had. That is true of every inode but the root.

Two ways to have the reply discarded were reproduced, each with a caller that gets no processor for a moment:

- On a cached mount, another mount makes a name in the root before the caller has taken its reply. That failed in 3 runs of 3, and the same held on a plain mount. The measurement had cached mounts, so this is probably what it met. Its logs were not kept.
- On any mount, root changes the directory's times, mode or owner meanwhile. The daemon then has other replies discarded, to keep [its stamp](../../crates/mirror/src/mirror/stamps.rs). That outlived `--cached`.

**Fix.** A change to the root is now the only thing that has its replies discarded. Before the first one, the daemon has the kernel take the root's attributes, by a call of its own. If it can get no thread for that, it goes on without.

**What failed.** At first the root's first attributes counted as a change, so that any first request waited for such a call. On a machine that had no thread to give, a new mount then gave `ESTALE` for everything, which two tests of `thread_shortage` showed.

**Test.** `first-visitor-is-refused-the-root`, which failed in 5 runs of 5.
