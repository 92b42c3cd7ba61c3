# A restore takes another store's volume

**Found by** a tester of the operator's tools.

**How it showed.** Two stores had a volume at one URL. A restore on a mount of the first, from a shell that named the second, replaced the files with the stranger's.

**Cause.** The URL came from the mount table and the endpoint from the environment, and nothing compared the two volumes. The other commands that take a directory ask its daemon, and read no files from a store themselves.

**Fix.** The restore syncs its scratch directory, whose name is random, and looks for that name in the store before it copies anything. If it cannot read the lanes, as without keys to the fast log, it waits for a checkpoint to show the name.

**Cost.** One `fsync` and a reading of the lanes, or about ten seconds without those keys.

**Not chosen.** Asking the daemon for its volume's ids. A copy of a prefix has the same ones, and a daemon of f13bc70f could not answer.

**Test.** `restore-takes-another-stores-volume` and `restore-needs-no-keys-to-the-fast-log`.
