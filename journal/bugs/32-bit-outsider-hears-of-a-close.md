# A 32-bit outsider could hear of a run's close early

**Found by** the developer who listed [the daemon's guesses](../guesses-about-programs.md), by reading.

**How it showed.** A 32-bit program outside a run heard of a close through a FIFO, and a crash just then lost that file. By reading, a new watch could do the same.

**Cause.** Its `open` and `inotify_add_watch` have other numbers, so the daemon took them for calls that do neither.

**Fix.** A call that may be a 32-bit one counts as one that cannot be inspected. For a FIFO, so does a ring's.

**Cost.** Such a program's `stat` of a FIFO counts as an open, and can make a run's closes wait.

**Test.** `by_a_fifo_or_a_watch_of_a_32_bit_program`, in `deferred_closes`.
