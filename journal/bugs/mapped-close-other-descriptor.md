# A close after mapped stores committed nothing

**Found by** the first hunt, at ae38934.

**How it showed.** A program stored through a mapping, unmapped it and closed the file. If another descriptor had mapped the file since,
other mounts saw the old bytes, and a crash lost the new ones.

**Cause.** The kernel writes pages back through whichever handle was mapped last. A close committed only if its own handle had written.

**Fix.** Pages that are written back count as the writes of every handle of that file that can write (`OpenHandle::has_staged`). So the
close or release of any of them commits the pages, and a batch answers for them.

**Cost.** The close of a writer that has stored nothing commits the pages of another, if some have been written back. The kernel does not
say whose they are.

**Test.** `mapped-close-other-descriptor`.

**Attacked.** `fsync`, `msync`, the last `munmap`, a close while still mapped and four racing mappers all held. But the fix lets the close of a
program that has written nothing publish half of a rewrite that is made through a mapping, which it did not before
(`idle-close-publishes-half-a-mapped-rewrite`).
