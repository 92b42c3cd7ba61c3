# A stalled mount lapsed over a lock that did not conflict with its own

**Found by** the first hunt, at ae38934.

**How it showed.** A mount took a shared lock, and stalled before storing that. Another took a shared lock on the same file. The first lapsed.

**Cause.** A lost change of locks was made again only if nobody had touched the file's list, since a conflicting lock might have come and gone.

**Fix.** While any writer is absent, each lock that is taken, or confirmed by a redo, leaves a trace in the list (`mount/lock_traces.rs`). A lost change is applied to the list as it
now is, and conflicts only with a new lock or trace that excludes what it takes (`mount/redo/locks.rs`). The steward no longer keeps a record of locks, so its replacement changes nothing.
Reporting locks as uses would have needed no room in the list, but a report can be lost while its lock is stored.

**Cost.** A list keeps its traces until it next changes while nobody is absent, and a compaction does not remove such a list. More than 32 are merged into
spans, which may cover bytes that nobody locked. Earlier builds read a trace as a void lock, so the format's version stays.

**Test.** `shared-lock-lapses-stalled-mount`, and `unsaved-lock-meets-a-passing-lock` for what must still conflict.

**Attacked.** With [traces from an earlier absence](redo-misjudges-old-and-dormant-locks.md), which lapsed the mount, and with a lock that passed [while the mount had been given up](redo-misses-what-an-earlier-steward-knew.md), which was missed. Both are mended.
