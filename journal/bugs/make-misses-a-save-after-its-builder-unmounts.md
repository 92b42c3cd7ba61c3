# `make` missed a redone save, if the mount that had read the old bytes had left

**Found by** a tester of the core, from reading the code.

**How it showed.** A mount stalled in the middle of a save. Another read the old bytes and unmounted, and a third stored what was built from them. The save was made again with its old date, so `make` did nothing.

**Cause.** A mount reports its reads to an absent writer when it writes or gives back a lease (`mount/uses.rs`). One that leaves gives back all its leases in another way, and reported nothing.

**Fix.** It reports them before it asks to leave.

**Cost.** None.

**Test.** `make-misses-a-save-after-its-builder-unmounts`.

**Attacked.** A read on a mount that then leaves also stops a redo from moving an append. A mount that is paused, cut off or killed [still reports nothing](resumed-commit-moves-an-append-whose-reader-stalled.md).
