# A new steward that was cut off for a second suspended a healthy mount

**Found by** a developer who was working on related bugs, and first recorded in d78aff18.

**How it showed.** In the simulator, with seed 911005227. A read-only mount had joined the successor, and the only other writer was a moment behind.

**Cause.** A successor gives a silent mount a shorter grace once another has answered, and relies on its quorum check to notice if it has been cut off since.
With one other writer that check asks nobody, and a read-only mount does not count in it. With more, the first answers after the cut ended the check, and whoever came last was blamed (seed 31402655).

**Fix.** The shorter grace needs at least two other writers, and no roll call that was answered late. The predecessor's own mount, whose silence is known, is treated as before.

**Cost.** If the steward and one of the two other writers stop together, a read-only mount no longer shortens the survivor's wait, which is 0.9 s longer. So is a recovery in which the live mounts take over 100 ms to answer.

**Test.** `a_new_steward_that_is_briefly_cut_off_suspends_no_healthy_mount`, and `a_new_steward_whose_roll_call_was_answered_late_gives_the_full_grace`.

**Attacked.** On real mounts, with two or four surviving writers under light load. The steward was killed, and its successor cut off for a second, about 0 to 0.3 s after it took over. No healthy mount was suspended, and no call failed. Read-only credentials and further simulator seeds were not tried.
