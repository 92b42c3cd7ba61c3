# A program that was left behind cut a finished upload short

**Found by** a tester of the clients.

**How it showed.** A container's run that leaves any program behind exits with 0 while its keeper still holds megabytes of a finished upload; the server gets half and a reset.

**Cause.** The keeper drained its connections only once no member was left, but told the status at once if any was.

**Fix.** The status waits until the kernel has each stream that a member had finished, or until its peer has stalled, which gives 125 as before.

**Cost.** Such a run ends only as quickly as its peers read.

**Test.** `program-left-behind-cuts-a-finished-upload-short`.
