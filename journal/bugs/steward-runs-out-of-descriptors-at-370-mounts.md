# A steward ran out of descriptors at 370 mounts

**Found by** a tester of limits.

**How it showed.** With the usual `ulimit -n` of 1,024, a volume takes only about 370 mounts. Then new ones fail to start.

**Cause.** It keeps up to three sockets for each mount, and never raised its soft limit. With no descriptor free, it also took `EMFILE` from `/proc` to mean that a caller could not be seen, or had nothing open.

**Fix.** A daemon raises its soft limit to the hard one. A look in `/proc` that gets `EMFILE` is made again by a thread with an empty table of descriptors (`linux/src/descriptors.rs`).
Waiting would not do, since no socket need ever be closed. Nor would closing a spare descriptor, whose place the next `accept` can take. The threads for the daemon's own calls already have copies of the table, so those do close spares.

**Cost.** Four more descriptors, and a thread for each look while none is free. A look still fails if the machine has no thread to give either, or gives `ENFILE`.

**Test.** `steward-runs-out-of-descriptors-at-370-mounts`, and `daemon-without-descriptors-misjudges-its-callers`.
