"""Under a daemon in another pid namespace, `tarn batch` succeeds only once its command's stores through a mapping are saved.

They outlast a crash just afterwards, and if the quota refuses them the batch fails. The control is a daemon that sees the command.
"""
import contextlib
import os
from pathlib import Path

from late_stores import SOURCE

SIZE = 8 << 20


def daemon_of(point):
    """Its pid file has the id that it has in its own namespace."""
    for link in Path("/proc").glob("[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            process = link.parent.parent
            if os.readlink(link) == f"{point}.log" and "sentinel" not in (process / "comm").read_text():
                return int(process.name)


def run(rig):
    rig.start("--quota", "100MB")
    b, fill = rig.mount("b"), rig.compile(SOURCE)
    for name, prefix in ("seen", ()), ("unseen", rig.container()):
        rig.tarn("quota", rig.url, "100MB", check=True)
        a = rig.mount(name, prefix=prefix)
        rig.pids[name] = daemon_of(a)
        (a / "output").write_bytes(b"o" * SIZE)
        rig.tarn("batch", a, "--", fill, a / "output", "early", check=True)
        rig.kill(name)
        saved = (b / "output").read_bytes().count(b"n")

        a = rig.mount(name, prefix=prefix)
        with open(a / "output", "wb") as file:
            file.truncate(SIZE)
        rig.tarn("quota", rig.url, "3MB", check=True)
        status = rig.tarn("batch", a, "--", fill, a / "output", "early").returncode
        rig.umount(name)
        accepted = (b / "output").read_bytes().count(b"n")

        assert prefix or (saved, status) == (SIZE, 125), "the control failed"
        rig.expect(saved == SIZE, f"after a batch and a crash, {saved} of {SIZE} bytes were there")
        rig.expect(status or accepted == SIZE, f"a batch succeeded, though the quota let only {accepted} of {SIZE} bytes be saved")
