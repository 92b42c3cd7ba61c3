# One user's losses failed another's fsync under an heir

**Found by** reading, and then shown on a real mount.

**How it showed.** One user had writes staged in 4,300 files as a daemon was killed. After an upgrade of its heir, `fsync` failed for 204 of another's files, which had lost nothing.

**Cause.** An heir was told of losses as at most 4,096 runs of inode numbers, so the nearest runs were joined.

**Fix.** Each such file has an entry of its own in the estate (`Section::Loss`), so there is no limit to share. The outline stays for an heir of f13bc70f, whose own record then shows that the entries are out of date.

**Cost.** About 25 bytes of the estate for each file. What has passed through a daemon of f13bc70f stays vague until every loss has been reported.

**Test.** `one-users-losses-fail-anothers-fsync-under-an-heir`.
