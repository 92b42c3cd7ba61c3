# How soon does a watcher hear another machine?

**The problem.** An event was raised 50 ms after its batch was durable, and a rename is stored lazily. So a save by a rename was heard after about 0.7 s, although the watcher could have read it at once.
Straight after a `sed -i` on another mount, Bazel with `--watchfs` built the old source in 5 of 5 trials, and Watchman left the file out of 9 of 10 answers.

## The options

| | What it would give | Why it was or was not taken |
| --- | --- | --- |
| Store every change at once while anybody watches | One PUT, so 30 to 80 ms | It misses 20 ms on S3, and an open editor would multiply every mount's PUTs. Reasoned, and not built. |
| Push batches to the watcher to carry | A trip between mounts | A carried batch must be stored by its carrier, and can lapse it. Watching would make a mount more fragile. Reasoned, and not built. |
| Have a local create raise all earlier events first | Right answers for markers | A call would wait for the replay, which takes the kernel's locks. And Bazel makes no marker. |
| Have the steward forward the second copies that it keeps | No new message from the maker | The copies of the steward's own mount do not pass through it, and only the maker knows what is withheld. |
| **Previews, and a command that waits** | A trip between mounts | Taken. |

A preview is a batch without its bytes. It goes only into the feed, so a wrong one can cost a wrong event, which a comparison of the names then undoes, and never a wrong answer.

A maker previews the batches that it carries too. Otherwise a watcher whose own change another mount had built on would get the two in the wrong order.

## What it gives

The figures are in [the benchmarks](figures-before-0.2.0.md#inotify-events). A run's change is not previewed even to a watcher in that run, since the replay is heard by every watch on the mount.

The simulator notices if a run's change is previewed, or if a preview may pass an earlier batch. It does not notice if gathering fails to ask again after a mount has gone, since that mount's copies are stored by then in its scenes. That rule is only reasoned.

## Wrong guesses

- **That the replay could go on asking the view what a name is.** The view lacks a previewed change, so the replay took a removed name for one in use. `glimpse` now looks at the previews first.
- **That stamps order all the batches of a feed.** A newcomer's clock starts again after a checkpoint. They order only those that are not durable, which is all that a new feed needs.
- **That previews would often be withdrawn.** In 300 random plans that happened once, since the steward stores a silent mount's copies before it tells the others. A change of steward is the usual gap.

## Three races that were there already

The replay of a directory's move now meets the first program that enters it, where it used to come 0.7 s later. `followed-move-between-watched-parents-gets-no-move-self` failed in 10 of 12 runs.

1. **The replay and the following of a move both moved the node.** The replay could show a phantom where the kernel still had the directory, which detached the mounts below it. It now takes the node's turn, and a lookup does not wait for a move in the parent that the replay must lock.
   A first version waited for the program's next step instead, and left a directory at its old path in 1 run of 12.
2. **A thread's next `chdir` was taken for the restart of its last**, if that was under 2 s old and had the same registers, as Python's often has. The directory then kept its old path for good, and lost what was mounted in it. The paths are compared now. Two calls with the same path still look alike.
3. **A node stepped aside while it still had its name of arrival**, which lost a mount once in 1,440 moves.

`entering-a-moved-directory-races-with-its-event` then held in 80 runs of 60 moves, half of them on cached mounts.
