# A restart failed a large mapping that had lost nothing

**Found by** a reading of [the design](../replacing-a-daemon.md).

**How it showed.** A program had read 48 MiB through a writable mapping, and synced its one store. After a kill with `--restart`, its descriptor failed for good.

**Cause.** Only 32 MiB of twins are recorded, and an heir failed every handle that could store to a file with others.

**Fix.** Before it answers any request, the heir has the kernel drop such a file's pages. That can end only if none is dirty, and then no twin is needed. To record every twin would take up to 1.5 GiB of memory, and to keep only 32 MiB of pages would slow every large mapping.

**Cost.** An heir starts a second later if such a file has dirty pages. Its descriptors then still fail, as do all that have uncommitted writes. So do those of a file on whose page a fault is waiting just then, though it has lost nothing.

**Test.** `restart-fails-a-large-mapping-that-lost-nothing`.
