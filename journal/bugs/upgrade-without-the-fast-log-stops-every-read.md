# An upgrade stopped every read while the fast log was down

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** The old daemon ended, and no heir could start.

**Cause.** The trial read only the head, and each heir then failed its check of the log.

**Fix.** The trial checks the log, so the old daemon goes on. An heir skips that check, since its programs must go on reading.

**Cost.** One request for each trial.

**Test.** `upgrade-without-the-fast-log-stops-every-read`.
