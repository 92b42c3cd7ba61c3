"""SIGKILL stops a `cp` within a mount, half-way through a `copy_file_range` that needs 30 s on its slow link."""
import os
import subprocess
import threading
import time

BYTES_A_SECOND = 4e6


def run(rig):
    rig.start(latency="5")
    (rig.mount("a") / "source").write_bytes(os.urandom(120 << 20))
    rig.umount("a")
    link = threading.Lock()

    def slow_link(method, path, headers, forward):
        reply = forward()
        if len(reply[2]) > 100_000:
            with link:
                time.sleep(len(reply[2]) / BYTES_A_SECOND)
        return reply

    b = rig.mount("b", env=rig.proxy(slow_link))
    copier = subprocess.Popen(["cp", *(["--reflink=never"] if os.environ.get("CONTROL") else []), b / "source", b / "target"])
    time.sleep(1)
    copier.kill()
    began = time.monotonic()
    copier.wait()
    waited = time.monotonic() - began
    rig.expect(waited < 20, f"cp ended {waited:.0f} s after SIGKILL, having copied {(b / 'target').stat().st_size >> 20} MiB")
