# A redo took an outage, or an earlier suspension, for a conflict

**Found by** the first hunt, at ae38934.

**How it showed.** Both were suspected from reading, and then shown in the simulator. A mount lapsed if the store went down for over 30 s just as it resumed.
And it lapsed over an unsaved create, if an earlier suspension had lost nothing, another mount had changed that directory in between, and every other mount had died.

**Cause.** A block of the index that the store would not give was reported as unreadable, like a damaged one, and the redo gave up. And the tallies that a
suspension notes were forgotten only after the last step of a redo, so never if there was no step.

**Fix.** An error of the store is reported as such, and the redo tries again. The tallies are forgotten whenever no step is left.

**Cost.** None.

**Test.** `a_redo_outlasts_an_outage_of_the_store`, `a_redo_does_not_compare_a_directory_with_what_it_was_at_an_earlier_suspension`.

**Also suspected.** A change of locks that a redo skips, since it only touched the queue, made the next one's premise fail. [Locks are now compared one by one](shared-lock-lapses-stalled-mount.md),
which ends that. A tally whose block is not in memory at the suspension does count as changed. That stays: the old value cannot be fetched later, the
operation has read that block within the last second, and tallies are consulted only when [no witness is left](steward-change-lapses-without-conflict.md).

**Attacked.** Eight kinds of outage, each of 60 s, began at 25 moments after the resumption, with a large cache and with none. All 400 runs stored the change, and none lapsed.
