# Namesake host lapses a living steward

**Found by** a developer who gave the known lapses their cases.

**How it showed.** A new mount that advertises the steward's host from another network namespace takes that steward for dead, and lapses it.

**Cause.** The port is closed there, and the steward's abstract socket is missing, just as after a crash (journal/newcomers.md).

**Still open.** No fix was built.

**Test.** `namesake-host-lapses-a-living-steward`, which is expected to fail.
