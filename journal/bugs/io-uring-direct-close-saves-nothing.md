# The close of one of io_uring's direct descriptors saves nothing (open)

**Found by** a tester of the clients and connectors.

**How it showed.** A program opened, wrote and closed a file through a direct descriptor, and every call succeeded. Another mount then saw the old size, and a crash lost the bytes.

**Cause.** The kernel only drops its reference to the file, and so sends no FLUSH. The commit is left to the RELEASE, for which nobody waits. The daemon cannot delay that close, so the promise needs an exception. [Later calls could wait](last-unmapping-commits-late.md) for the commit.

**Test.** `io-uring-direct-close-saves-nothing`, which is expected to fail.
