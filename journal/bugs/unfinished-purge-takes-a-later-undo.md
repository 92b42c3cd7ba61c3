# An unfinished purge took a later rollback's undo

**Found by** a tester of cleanup, by reading.

**How it showed.** A rollback succeeded while the head still asked for a purge, whose last step drops every point.

**Cause.** The rollback carried that request over.

**Fix.** It refuses until the purge has been finished.

**Test.** `a_rollback_refuses_while_an_unfinished_purge_would_take_its_undo`.
