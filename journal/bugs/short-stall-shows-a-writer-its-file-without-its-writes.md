# A short stall shows a writer its file without its writes (open)

**Found by** a tester of the core.

**How it shows.** A mount stalls for a few seconds with unsynced writes, and another mount writes to the same bytes. The writer's `read`, `fstat` and `lseek` then show the file without its writes, though no call has failed yet.

**Cause.** The read itself finds the conflict, discards what is staged and goes on. `Handles::has_lost_for_good` knows only of kills and lapses, so nobody is refused.

**What failed.** We built a version that also counted a handle whose own writes had been discarded, unless it could be mapped for writing, since a refused page is `SIGBUS`. The case still failed in all three ways:
the kernel announces no `mmap`, so any descriptor that is open for both reading and writing counts as mappable. A version without that exception was not built.
Its other callers take that answer to be final, while this loss ends at the next `fsync`.

**Test.** `short-stall-shows-a-writer-its-file-without-its-writes`.
