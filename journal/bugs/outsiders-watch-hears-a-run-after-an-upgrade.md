# After an upgrade, a watch heard of a run's close too early

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** A crash took back a close that a watcher outside the run had been told of.

**Cause.** An heir knew of no outsider's watch, and only the beginning of a run called for a survey.

**Fix.** An heir takes every process for one that may have used the mount. If it inherits a run, everything counts as watched until its first survey has ended.

**Cost.** Under an heir, a run's surveys also read the processes that were there when that heir started.

**Test.** `outsiders-watch-hears-a-run-after-an-upgrade`.
