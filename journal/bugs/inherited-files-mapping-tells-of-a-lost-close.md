# An inherited file's mapping told of a lost close

**Found by** a tester of the fixes to runs.

**How it showed.** An outsider learns of a run's close before it is durable, through a mapped file of the volume that the run has inherited, as by `9<>file`.

**Cause.** The daemon counts a handle for whoever opened it, and a member's `mmap` of a cached page sends it no request.

**Fix.** A run that inherits a file of its volume for reading and writing has every close wait, and says so.

**Cost.** Such a run is as slow as no run.

**Test.** `inherited-files-mapping-tells-of-a-lost-close`.
