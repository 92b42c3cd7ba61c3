# A commit was refused over a lost change that no program had seen

**Found by** a developer who was working on related bugs, and first recorded in b14b69c0.

**How it showed.** A mount was sent another's unsaved change to a file that it had open, along with a lease on something else. Both stalled, and the other died.
The file's next close failed with `EIO`.

**Cause.** Every carried change to an open inode counted as shown.

**Fix.** It counts only once an operation has looked at that inode, with a lease or without (`Outbox::note_seen`). The simulator's judge of absences
likewise asks whether a call on that inode returned while the mount had the batch.

**Cost.** A lookup in a small map, which is nearly always empty, for each key that an operation uses.

**Test.** `a_commit_is_not_refused_over_a_lost_change_that_no_program_was_shown`.

**Attacked.** In the simulator the commit was still refused once a `stat` or a lookup had shown the lost change, and was accepted with each of 40 seeds if nothing had.
