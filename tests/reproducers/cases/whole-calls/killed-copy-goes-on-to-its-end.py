"""Not even SIGKILL stops a `cp` within a mount. It goes on to the end of its `copy_file_range`, which took 34 s for 120 MiB on a slow link, and one call can be nearly 4 GiB.

Kind: broken-promise
Needs: plain use (a large file that is not cached)
Promise: 49, "Whatever is not listed as different works as on a local disk". Also 54, since the process keeps its locks meanwhile. A copy by `read` and `write` ends at once.
Cause: read, not traced. The loop in `Writes::copy` (fuse/src/files/write/copy.rs) heeds neither an INTERRUPT nor the time, and the kernel waits for a request that has been read.
Fix: end the copy with a short count after a second or so.
Seen: 4 of 4 runs; the control, `cp --reflink=never`, held in 2 of 2.
"""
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
