# Namesake host lapses a living steward

**Found by** a developer who gave the known lapses their cases.

**How it showed.** A new mount that advertises the steward's host from another network namespace takes that steward for dead, and lapses it.

**Cause.** The port is closed there, and the steward's abstract socket is missing, just as after a crash (journal/newcomers.md).

**Fix.** The head has [each member's boot and network namespace](../level-2.md).

**Test.** `namesake-host-lapses-a-living-steward`.
