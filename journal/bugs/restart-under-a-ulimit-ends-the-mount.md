# A restart under a `ulimit` ends the mount

**Found by** a tester of the fixes to heirs and failed calls.

**How it showed.** Gap in 47435c51: under ulimit -f of 100 MB, --restart mounts, but after a 28 MB mapping was rewritten, synced and closed, a kill ends the mount since no heir starts.

**Cause.** The estate's log shrinks to fit the limit, but is compacted only once it has doubled. Before that, such a mount was refused.

**Fix.** A log that is full is compacted, even in the middle of changes that are made together. Twins, which an heir can do without, take at most half of it.

**Cost.** Under such a limit fewer twins are recorded, so a kill fails the descriptors of smaller dirty mappings. State that is needed and does not fit still ends the succession, as the log says.

**Test.** `restart-under-a-ulimit-ends-the-mount`, and `a_compaction_publishes_nothing_early` in `estate`.
