# Rival history commands undo each other

**Found by** a tester of the operator's tools.

**How it showed.** tarn history --keep and --limit run at once both exit with 0, and one of the two settings is silently put back.

**Cause.** Each sent both settings, having filled in the other from the head as it was at its start.

**Fix.** The message also says which were not asked for, and the steward leaves those. A steward of f13bc70f passes over that.

**Cost.** None.

**Test.** `rival-history-commands-undo-each-other`.
