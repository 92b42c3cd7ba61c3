# A run refused 250 inherited pipes

**Found by** a tester of the fixes to commands and runs.

**How it showed.** Under the usual soft limit, a run that inherits 250 pipes is refused with Too many open files.

**Cause.** [A fix](first-processes-output-is-lost-or-not-held.md) made the stand-ins before the limit had been raised.

**Fix.** The front raises it first.

**Cost.** None.

**Test.** `run-refuses-250-inherited-pipes`.
