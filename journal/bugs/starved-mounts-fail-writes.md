# Starved mounts fail writes

**Found by** a tester of limits; known before as D2.

**How it showed.** Known bug D2, on real mounts: when four daemons are short of processor time, they are suspended over and over, and a save gives EIO.

**Cause.** Stewards that are short of processor time keep standing aside. That was not traced further.

**Still open.** No fix was tried.

**Test.** `starved-mounts-fail-writes`, which is expected to fail.
