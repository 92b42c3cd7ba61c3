"""A SIGTERM that reaches an heir before it has begun to run ends the mount, and starts no other heir."""
import os
import signal
import time
from pathlib import Path


def children(process):
    return list(map(int, Path(f"/proc/{process}/task/{process}/children").read_text().split()))


def run(rig):
    rig.start()
    mount = rig.mount("a", "--restart")
    [sentinel] = children(rig.pids["a"])
    os.kill(rig.pids["a"], signal.SIGKILL)
    try:
        while not (heirs := children(sentinel)) or "sentinel" in Path(f"/proc/{heirs[0]}/comm").read_text():
            pass
    except OSError:  # On a busy machine the heir may have relieved that sentinel already.
        os.listdir(mount), time.sleep(1)
        heirs = [int((rig.home / "a.pid").read_text())]
    os.kill(heirs[0], signal.SIGTERM)
    deadline = time.monotonic() + 20
    while (is_mounted := f" {mount} " in Path("/proc/mounts").read_text()) and time.monotonic() < deadline:
        time.sleep(0.1)
    rig.expect(not is_mounted, "the mount went on under another heir")
