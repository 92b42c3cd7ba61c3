# The last release cannot save to an encrypted volume whose log is in Azure (open)

**Found by** an independent tester.

**How it showed.** One mount of this release with `AWS_SERVER_SIDE_ENCRYPTION` gave the head a cipher. A mount of 0.2.0 then started, and could not save.

**Cause.** It is [that release's own bug](encryption-setting-stops-a-volume-whose-log-is-in-azure.md), but such a volume now works, and so can come to be shared with it.

**What would fix it.** Such a head would need level 3, in `create`, `fork`, `rekey`, `move-log` and a steward's swap. It was found too late for that. Leaving the cipher out of the head would have later mounts write without it.

**Test.** `connectors/last-releases-mount-cannot-save-once-an-azure-logs-volume-has-a-cipher`, which is expected to fail.
