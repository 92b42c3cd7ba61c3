# A restart showed a new mapping its file without its writes

**Found by** an independent hunt through e47d27c6. A kill lost a worker's write. Its server opened the file again and mapped it, and saw the old bytes once a later program had mapped it too.

**Cause.** The kernel shares pages between programs, and the daemon went by the age of each handle to guess who could see them.

**Fix.** [The whole mount stops](../stopping-after-lost-writes.md), and nobody reads that file meanwhile. The kernel keeps the lost size until it rejoins.

**Test.** `restart-shows-a-new-mapping-its-file-without-its-writes`.
