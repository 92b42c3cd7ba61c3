# `tarn destroy` deleted a mounted volume during an outage of writes

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** For 70 s the store answered reads and failed writes. A `tarn destroy` that began 9 s before the end deleted a volume whose mount was healthy, in 3 runs of 3, one of them on 0c457dc2. The mount's address must refuse the command's calls. A firewall does that, and so does a mount with default settings that reaches the store through a proxy on its own machine. Otherwise the volume is refused.

**Cause.** If every address refuses calls, `check_gone` watches the head for 8 s without first waiting for `may_write`, as `is_abandoned` does. So one outage both makes the head old and keeps it still. The command's own write is then repeated, and races the steward's.

**Fix.** The shorter watch has gone. The command always waits until the store answers a write, and then [watches for a whole lease](destroy-after-an-outage-takes-a-mounted-volume.md).

**Cost.** `tarn destroy` and `tarn move-log` take 32 s, and no longer 8, if the volume's mounts have crashed.

**Test.** `destroy-during-an-outage-of-writes-takes-a-mounted-volume`.

**Attacked.** This case and `destroy-misses-a-stalled-mount-behind-a-firewall` fail on 36ff6e0c and hold at eea4a4d9. `tarn destroy` and `tarn move-log` both refuse a crashed volume that is mounted again 29 s into their watch, and its file is whole.
