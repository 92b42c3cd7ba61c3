# What if the kernel does not send a request that the daemon takes as a signal?

**Where a GETATTR is still needed, the attributes get no life. Where a LOOKUP is missed, the daemon goes by its record of lasting names.**
[The list of signals](../crates/fuse/README.md#requests-that-are-taken-as-signals) says which applies to each.

## The problem

A plain mount is asked for attributes at every check of permissions, and for nearly every name. Some twenty rules had come to rest on that. A prototype of the cached mount broke seven things,
and the worst had no explanation: other mounts read a rewritten file as empty.

## The empty file was no fault of caching

We suspected `open_files/openings.rs`, which tells `O_TRUNC` from `truncate` by a GETATTR. That was wrong: a missing GETATTR can only make a `truncate` pass for an open, and so commit too late.
The trace of the checker's `races` showed the truncation staged as it should be, and then committed before the first WRITE.

A short stress then took the ingredients away one by one. Three mounts rewrote and read one file for 15 s, and a fourth counted how often it turned empty. Each figure is one run.

| Build | Writers | Times empty |
| --- | --- | ---: |
| The prototype, caching everything | three kinds of rewrite, closing after each `fsync` | 0 |
| | keeping the descriptor open after an `fsync` | 9 |
| | the same, with only `O_WRONLY`; or with no reads | 0; 0 |
| | the same, with only `O_TRUNC` | 22 |
| The prototype, **caching nothing** | only `O_TRUNC` | **17** |
| | the same, with no `fsync` | 0 |
| b7901267; a later build, plain; and cached | only `O_TRUNC` | 0; 0; 0 |

A mount that has filled a page while an `O_RDWR` descriptor was open counts as a mapper, and another mount's `fsync` asks mappers to commit. At 8ceece68 that question gave a rewrite no time to finish, though a recall gave it a second.
Caching only made pages be filled more often. [Marks](marks-of-unsaved-writes.md) have since given the question that second too. A rewrite that takes longer is still published by another mount's `fsync`, as the manual says.

## Each signal

| Signal | Options | Choice |
| --- | --- | --- |
| `truncate` against `O_TRUNC` | Inspect the call, at one read of `/proc` for each. Or end the attributes' life at each OPEN that can write. | The second was written, and its test then passed without it: a file that is open for writing has no life anyway. It was deleted, and the test stays. |
| A rename whose source is kept | Refuse every rename while any name is doubtful. Or take each doubtful name for a sighting. | The second, since the kernel starts a call again only once, and other rules need that turn. The caller is inspected only while some name is doubtful. |
| A rename's source taken for its target | Two calls' lookups can now follow each other directly, and a source that is hidden gives a false `ENOENT`. | That can happen only if both last names are the same, and only then is the call turned back. |
| Which files an UNLINK or a RENAME has locked | The thread's last two lookups, as before. Or the inode at each name. | The second, on both kinds of mount. |
| A false loop in a rename | End the lives below a directory whenever its lease goes. Or look at the target's LOOKUP, which always comes. | The second. The first would cost a whole tree's lives for each recall near the root. |
| An old mode at an open | Turn back every OPEN that may have been checked too early, which nothing shows. Or judge it again. | Judge it, and only if the kernel has ever been told another mode or owner. A directory on the path is not checked again. |
| A call that is only beginning, in an outage | A kept listing sends a GETATTR after its wait for the lock, and so got a second deadline: 55 s in a cut of 55 s. | Inspect such a caller, just after a failure. |

Two of these were found by reading the list, and the last by running every reproducer with `--cached`.

## One restart, and several who want it

The checker's `watched`, on cached mounts, once showed a rename that failed with `ESTALE` beside a stalled mount. The first version of the rule about loops could turn back a rename that [a wait](before-the-locks.md) had turned back already.
That was found by reading, since the logs did not show which two rules had met. The rule now leaves a second try alone. [Other causes](cached-mounts.md#finishing-it) were found later.

## Left

A rename that the daemon cannot inspect, as through io_uring, can still meet a false loop.
