# An fsync failed for another mount's append

**Found by** CI.

**How it showed.** Two mounts appended to a file that had room for only one append. The fsync of the one that fitted gave EIO, though its writes were saved.

**Cause.** It asked the other mount to commit, and took that mount's failure for its own.

**Fix.** A writer's fsync passes over a holder that cannot commit, as it does [over one that is stalled](writers-fsync-skips-a-stalled-mounts-writes.md). That mount's own fsync or close reports the failure. A rename, link or grant still fails, as does an fsync on a mount that has not written.

**Cost.** A writer's fsync does not vouch for those writes.

**Test.** `appends_that_no_longer_fit_leave_the_file_usable` and `appends_that_together_pass_the_limit`.
