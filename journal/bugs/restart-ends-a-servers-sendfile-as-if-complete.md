# A restart ended a server's `sendfile` as if it were complete

**Found by** an independent hunt through e47d27c6. A kill lost a worker's write, which its server had read. After the worker's exit and a new program's `stat`, the server's `sendfile` sent nothing, with no error.

**Cause.** The kernel has one size for all programs. It kept that of the lost writes only while their descriptor was open, since later programs were to see the saved one.

**Fix.** [The whole mount stops](../stopping-after-lost-writes.md), and nobody reads that file meanwhile. The kernel keeps the lost size until it rejoins.

**Test.** `restart-ends-a-servers-sendfile-as-if-complete`.
