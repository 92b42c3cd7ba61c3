# A stalled rollback succeeded onto a deleted point

**Found by** a tester of cleanup, at f13bc70f.

**How it showed.** The command was stopped for 95 s, while its target expired and `tarn gc` ran. It then reported success, and the volume could not be read.

**Cause.** It took the presence of its pin as proof that the target had been kept. Its own renewal had just written that pin again.

**Fix.** A lost pin is replaced under a new name, which counts only once its check has passed. A point's pin is also rewritten with other bytes before that check, so a late copy of the first PUT cannot pass for it. That costs a GET and a PUT.

**Test.** `stalled-rollback-succeeds-onto-a-deleted-point`. `a_rollback_whose_lost_pin_a_late_request_has_brought_back_fails` has the late PUT.
