# Many stores hide another mount's write (open for a cut of over 30 s)

**Found by** a developer who was timing [the holding of pages](direct-read-into-mapping-lost.md). It is older than that.

**How it showed.** A mount was cut off with 40 MiB of a mapping dirty. Another wrote the byte after those and closed the file, and the mapping still showed the old one.

**Cause.** The kernel drops pages in order, and waits for each dirty one to be written back. A revocation has 200 ms, which is enough for some thousands. With 51,200 dirty among 102,400, it took between 4 and 5 s on a busy machine.

**The first fix.** A store to a clean page sends no request, so any page that a writable mapping has may be dirty. A mount with over 2,048 of one file enters their number in [the register](../register-of-unsaved-writes.md), at each doubling.
A change to that file then waits until that mount has answered its alert, or has been silent for its read lease and 200 µs a page, up to 15 s (`steward/rounds.rs`). The register outlasts that mount's suspension and a change of steward.

| Option | Why not |
| --- | --- |
| A `sync_file_range` of the daemon's own (built) | Adjacent dirty pages then come together, and those 40 MiB were in time. Scattered pages still take a request each. |
| Drop stretches of the file side by side | It gets the clean pages away sooner, but not a dirty one that lacks the other mount's bytes. |
| Let a writable mapping have only 2,048 pages | Each drop can [lose a direct read](direct-read-into-mapping-lost.md). |
| Wait until the silent mount lapses | A cut of a few seconds would cost it all its stores. |

That wait was an allowance, and no proof. It was too short if the daemon was paused, since each dirty page then holds up one of the sentinel's 512 threads.

**The second fix** replaced it: [the close waits for the mapper's answer](../stalled-mappers.md).

**The third fix** is for a pause that outlasts that wait. If the sentinel has still not come to all the pages 27 s after its alarm, and the daemon is stopped, it kills the daemon (`linux/src/sentinel/watch.rs`). The write-backs then fail or go to an heir, and the pages go.

| Option | Why not |
| --- | --- |
| Have the close wait for longer | It would bar the file for good behind a machine that has vanished. |
| Have the sentinel take the write-backs | It cannot choose which requests it reads, nor give the others back without those that the daemon has begun. |
| Spare a mount that is alone (built) | We had thought that it would keep its stores. But it lapses after 30 s too, and a newcomer may have come meanwhile. |

It costs the stores of a pause that would have ended within the next two seconds, and a mount without `--restart` ends where it would have lapsed.

**Tests.** `many-stores-hide-another-mounts-write`, `many-stores-of-a-cut-off-steward-hide-a-write`, `many-stores-of-a-paused-mount-hide-a-write` and `many-stores-of-a-long-paused-mount-hide-a-write`.
