"""`df` fails, as other calls do, on a dormant mount whose volume has been rolled back."""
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
