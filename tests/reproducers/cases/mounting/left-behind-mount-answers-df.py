"""A dormant mount whose volume has been rolled back fails other calls, but `df` succeeds for good with the old figures. So a monitor that uses `statfs` takes it for healthy.

Kind: broken-promise
Needs: plain use. A volume that is destroyed and made again, and a mount with read-only keys, each showed the same once.
Promise: 197, "A dormant mount whose volume was destroyed, rolled back or given another log gives `EIO`", and 173, "earlier mounts fail every call".
Cause: read, not traced. `Mount::glance` (coordination/src/mount/dormancy.rs) takes a head that it cannot read or use for "no later changes",
    and `Quotas::space` (fs/src/quota.rs) then answers from the old view. Neither asks `why_left_behind`.
Fix: fail STATFS with EIO once the mount has been left behind, or its glance shows that it has.
Seen: 4 of 4 runs; the control held in 2 of 2.
"""
import os

from sleepers import await_sleep


def fails(call, path):
    try:
        call(path)
    except OSError:
        return True
    return False


def run(rig):
    rig.start("--quota", "50MB", latency="5")
    rig.tarn("snapshot", rig.url, "empty", check=True)
    a = rig.mount("a")
    (a / "file").write_bytes(bytes(10 << 20))
    await_sleep(rig, a)
    if not os.environ.get("CONTROL"):
        rig.tarn("rollback", rig.url, "--to", "empty", check=True)
    if fails(os.listdir, a) and not fails(os.statvfs, a):
        space = os.statvfs(a)
        rig.expect(False, f"a listing fails, but df succeeds, and shows {(space.f_blocks - space.f_bfree) * space.f_frsize >> 20} MiB used of an empty volume")
