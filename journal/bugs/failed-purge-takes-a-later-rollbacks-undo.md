# An unfinished purge took a later rollback's undo

**Found by** a tester of the operator's tools, at f13bc70f.

**How it showed.** A rollback succeeded while the head still asked for a purge, whose last step drops every point. The next `tarn gc` took the undo.

**Cause.** The rollback carried that request over.

**Fix.** It finishes the purge first, as any mount would, and refuses if it cannot.

**Test.** `failed-purge-takes-a-later-rollbacks-undo`, and `a_rollback_first_finishes_a_purge_that_would_take_its_undo`.
