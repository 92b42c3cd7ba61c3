# Another mount's commits held up the commit of scattered stores

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in bf9d7346.

**How it showed.** Two mounts stored to different bytes of the same pages. One kept committing, and the other's `fsync` took 11 to 26 s, or as long as the first went on. Before filler could be
[refilled](scattered-stores-outnumber-a-commit.md), such stores were committed early, and it took 0.1 s.

**Cause.** A commit that finds superseded filler mends that and tries again, with no lease held in between. From its first refill on it took filler out, so each attempt had more pieces, took longer, and was surer to be overtaken.
And a read decoded a whole chunk for each stretch of it that showed between the filler.

**Fix.** A commit that has been overtaken reserves the file's lease for its next two attempts. It goes on refilling for 16 attempts before it takes out more than 8,192 stretches at once. A read fetches each chunk once for each page of fragments.

**Cost.** Other mounts can wait for that reservation, which ends after about a second at most.

**Test.** `other-mounts-commits-starve-scattered-stores`. It is a race, which a debug build lost more often than a release build.

**Attacked.** The read [kept too many chunks](read-of-slivers-holds-their-chunks.md). Two mounts stored all over files of up to 64 MiB, or of 260,000 writes, while a third kept committing: no mount was suspended, each side's last stores were kept, and no `fsync` took 7 s.
A transaction that begins as the reservation ends has only half a second before its mount is late with a recall, but that was not seen to happen.
