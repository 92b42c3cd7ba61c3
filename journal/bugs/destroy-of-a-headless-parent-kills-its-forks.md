# Destroying a headless parent killed its forks

**Found by** a tester of the operator's tools.

**How it showed.** If a parent has lost its head, its forks are sound, but tarn destroy of it ignores their pins, exits with 0 and deletes all their files.

**Cause.** With no head, the prefix was taken for what a failed `create` had left, and nobody looked at its pins.

**Fix.** `destroy` refuses while a pin there is a living fork's. So do `create`, `fork` and `copy`, since a new volume's cleanup would take those objects for leaks.

**Cost.** One more listing for each new volume, beside the two that it had.

**Test.** `destroy-of-a-headless-parent-kills-its-forks`.
