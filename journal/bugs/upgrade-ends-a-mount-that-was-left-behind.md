# An upgrade ended a mount that a rollback had left behind

**Found by** a tester, as a lead.

**How it showed.** `tarn upgrade` failed, but the old daemon had gone, and calls gave `ENOTCONN`.

**Cause.** Only an heir's start compared the head's secret with the mount's.

**Fix.** The daemon does so too, before it drains.

**Cost.** One read of the head for each upgrade.

**Test.** `upgrade-ends-a-mount-that-was-left-behind`.
