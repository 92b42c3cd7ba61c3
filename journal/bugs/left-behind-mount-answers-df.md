# A mount that was left behind answered `df`

**Found by** a tester of the clients.

**How it showed.** A dormant mount whose volume has been rolled back fails other calls, but `df` succeeds for good with the old figures. So a monitor that uses `statfs` takes it for healthy.

**Cause.** `Mount::glance` took a head that it could not use for one with no changes, and did not look at all once the mount had failed to wake.

**Fix.** In both cases the call now tries to wake the mount, and fails as that does. A first attempt mended only the former, and the case still failed.

**Cost.** None.

**Test.** `left-behind-mount-answers-df`.
