# A read-only mount of an earlier volume cannot lock

**Found by** a tester of upgrades and connectors.

**How it showed.** `tarn mount --read-only`, with keys that may write, refuses every lock on a volume of a8b8603e, so SQLite says `database is locked`. That release read it.

**Cause.** It takes its keys for read-only ones, so as not to convert the volume.

**Still open.** No fix was tried.

**Test.** `read-only-mount-of-an-earlier-volume-cannot-lock`.

**How it ended.** Such a mount is [now refused](../level-2.md), with the command that raises the volume.
