# Another descriptor's fsync succeeded after a kill

**Found by** a tester of the core.

**How it showed.** After a kill with --restart loses a write, only one fsync fails, and other descriptors that were open get success for the lost bytes.

**Cause.** An heir entered the loss for the file and for the handles that had written, but not for the others. The first fsync used up the file's entry.

**Fix.** It enters the loss for every handle of the file.

**Cost.** None.

**Test.** `fsync-of-another-descriptor-succeeds-after-a-kill`.
