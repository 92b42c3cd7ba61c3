# Each commit read the fast log's anchor twice

**How it showed.** On S3 Express a close waited for two reads in turn after its PUT.

**Cause.** The anchor is empty, and the client confirms that of any object whose ETag is no digest, since a seal is empty too.

**Fix.** The anchor is exempt. [The other read stays](../fast-log.md#taking-the-anchor-off-a-commits-path).

**Test.** `fast-log-anchor-is-read-twice`.
