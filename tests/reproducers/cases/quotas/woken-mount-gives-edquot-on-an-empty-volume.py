"""A mount that slept while another held a removed file does not count that file once it has been let go."""
import os
import time

from sleepers import await_sleep


def used(mount):
    space = os.statvfs(mount)
    return (space.f_blocks - space.f_bfree) * space.f_frsize


def run(rig):
    rig.start("--quota", "10MB")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "big").write_bytes(os.urandom(9_000_000))
    held = open(a / "big", "rb")  # noqa: SIM115
    (a / "big").unlink()
    time.sleep(2)
    if os.environ.get("CONTROL"):
        held.close()  # Before the other mount sleeps.
    await_sleep(rig, b)
    held.close()
    assert rig.umount("a").returncode == 0
    time.sleep(5)
    rig.expect(used(b) == 0, f"5 s after the file's last close, df shows {used(b)} bytes on an empty volume")
    try:
        (b / "new").write_bytes(bytes(3_000_000))
    except OSError as error:
        rig.expect(False, f"writing 3 MB to an empty volume of 10 MB failed: {error.strerror}")
