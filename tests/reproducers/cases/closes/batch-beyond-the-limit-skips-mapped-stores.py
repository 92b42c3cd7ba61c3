"""On a mount that has as many batches as it may, `tarn batch` succeeds only once its command's stores through a mapping are saved.

They outlast a crash just afterwards, and if the quota refuses them the batch fails. The control is a mount with room for the batch.
"""
import fcntl
import os
import resource

from late_stores import SOURCE

SIZE = 8 << 20
BEGIN_BATCH, BATCHES_MAX = 0x80085410, 1024


def mount(rig, name):
    point = rig.mount(name)
    directories = [os.open(point, os.O_RDONLY) for _ in range(BATCHES_MAX * (name == "full"))]
    for directory in directories:
        fcntl.ioctl(directory, BEGIN_BATCH, bytes(8))
    return point, directories


def run(rig):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4 * BATCHES_MAX,) * 2)
    rig.start("--quota", "100MB")
    b, fill = rig.mount("b"), rig.compile(SOURCE)
    for name in "roomy", "full":
        rig.tarn("quota", rig.url, "100MB", check=True)
        a, _ = mount(rig, name)
        (a / "output").write_bytes(b"o" * SIZE)
        said = rig.tarn("batch", a, "--", fill, a / "output", "early", check=True).stderr
        assert ("too many batches" in said) == (name == "full")
        rig.kill(name)
        saved = (b / "output").read_bytes().count(b"n")

        a, directories = mount(rig, name)
        with open(a / "output", "wb") as file:
            file.truncate(SIZE)
        rig.tarn("quota", rig.url, "3MB", check=True)
        status = rig.tarn("batch", a, "--", fill, a / "output", "early").returncode
        for directory in directories:
            os.close(directory)
        rig.umount(name)
        accepted = (b / "output").read_bytes().count(b"n")

        assert name == "full" or (saved, status) == (SIZE, 125), "the control failed"
        rig.expect(saved == SIZE, f"after a batch and a crash, {saved} of {SIZE} bytes were there")
        rig.expect(status or accepted == SIZE, f"a batch succeeded, though the quota let only {accepted} of {SIZE} bytes be saved")
