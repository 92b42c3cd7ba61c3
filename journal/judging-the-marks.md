# Judging the marks of unsaved writes

**The problem.** [The marks](marks-of-unsaved-writes.md) promise less than the register did, and promise it across more faults. The simulator's judge still excused all that the register barred,
[which was already too much](bugs/progress-judge-excuses-too-much.md). No judge at all required the promise itself: that no incomplete file replaces a saved one.
The checker knew of neither, and so [failed CI for a documented error](bugs/restart-fails-other-mounts-links.md).

## The simulator

| Option | Outcome |
| --- | --- |
| Have the mounts log each mark and each loss, and judge by that | Not built. A mount that forgot a mark, or made one up, would pass. |
| One account of unsaved writes, from the history | Not exact. A commit ends a vanished writer's loss only if the head has dropped that writer, and the history does not say when each mount hears of that. |
| **Two accounts** (`judge/debts.rs`) | The marks that *may* stand excuse waits and refusals. The writes that *must* be guarded forbid success. A commit that comes within 45 s of a fault takes a loss out of only the second. |

A sealed writer's mark counts as a loss only if, with hindsight, it never commits those writes. So a refusal for a writer that comes back is a violation.

**What the judges had wrong at first.**

- A killed writer was taken to be known dead. In seed 157 of `--drafts` its steward was killed 150 ms later, and a writer's fsync rightly waited 30 s. A second fault within 5 s now excuses that.
- A write was taken to know of every commit before its return. But it looks at the file and then waits for its mark. If it stalls there, and another mount commits, it succeeds and its close fails.
  Four tests failed for that. It is the documented loss of a token in a stall, in a window of one round trip that did not exist before, and it is allowed only for a write that has set a mark.
- The first change that the loser's own failed close and fsync made was taken for the end of the loss. In seed 81 it was the loss being entered. The history cannot tell the two apart, so that report now ends only the second account.

**The usual plans hardly reach a loss**, since most files are staged for a millisecond. `--drafts` leaves them unsaved for seconds. Even so, of six deliberate bugs, 100 seeds caught four, in 2 to 4 seeds each,
and missed the two that only refuse too much. A scripted test, `tests/marks.rs`, catches those at once. The plans now also have a fault that lies in wait for a draft.

**What they found.** A request for the marks' lease was ill-formed, so that two mounts hung. And a rename that asked about a file while its target was free did not ask again once another mount had made that target,
and so published a suspended writer's empty file. That was found by reading. Its test needs two stalls, since the first recall of a token hides the question.
Seed 30512 of `--drafts` had a rename give `ESTALE`, because its file was removed and reclaimed while it waited for the writer. It now looks its names up again.

**A test whose bound has moved.** In `waiters_for_one_key_are_served_in_turn`, twelve starved mounts append to one file and change its mode, and no call may take four rounds of the queue. Two calls of `chmod` took 14.1 s, against a round of 3.3 s.
The first guess was that they asked the marked writers. Without that question the time was the same to the millisecond. They had begun while the file was empty, when each appender takes one turn to mark it and another to commit:
six marks took from 3.1 to 7.7 s. So a call that begins before the first commit may now take five rounds. The longest later one took 9.6 s, and is still held to four.

## The checker

The scenario `drafts` has mounts rename each other's open files over a saved one. Before the marks it found that file empty in 8 of 1,538 reads, and with them in none of 1,046.
Its other scenarios gain two excuses, each for one file and a few calls: a loss, and a question that went unanswered for 5 s. The checker is not told when a loss ends, so the first lasts until the same mount's fsync has failed.

## The promise check

Its first run with the marks had five calls of `fchmod` fail on healthy mounts, within a second of another's kill. That mount had the file open with `O_RDWR` and mapped only to read, which marks it all the same.
The judge now allows that until the next commit.

## Not judged

The simulator has no mappings and no heirs, and mounts no fork. The reproducers and the checker cover the first two.
