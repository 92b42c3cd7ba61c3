"""`tarn upgrade` succeeds during a `read` that takes 40 s, though saves of under a second make each of its tries long. The `read` is whole."""
import hashlib
import os
import subprocess
import sys
import threading
from collections.abc import Callable

from rig import Rig

BYTES, BYTES_A_SECOND, SAVERS = 160 << 20, 4e6, 12
SAVER = """
import os, random, sys, time
while True:
    time.sleep(random.random())
    file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for _ in range(80):
        os.write(file, b"line"), time.sleep(0.01)
    os.close(file)
"""
READER = f"import hashlib, os, sys; print(hashlib.sha256(os.read(os.open(sys.argv[1], os.O_RDONLY), {BYTES})).hexdigest())"


def run(rig: Rig) -> None:
    def hook(method: str, _path: str, _headers: object, forward: Callable[[], tuple]) -> tuple:
        reply = forward()
        if method == "GET" and len(reply[2]) > 100_000:
            is_reading.set()
            with line:
                is_upgraded.wait(len(reply[2]) / BYTES_A_SECOND)
        return reply

    is_reading, is_upgraded, line, content = threading.Event(), threading.Event(), threading.Lock(), os.urandom(BYTES)
    rig.start(latency="2")
    (rig.mount("first") / "large").write_bytes(content)
    rig.umount("first").check_returncode()
    mount = rig.mount("a", env=rig.proxy(hook))
    savers = [subprocess.Popen([sys.executable, "-c", SAVER, mount / str(number)]) for number in range(SAVERS)]
    reader = subprocess.Popen([sys.executable, "-c", READER, mount / "large"], stdout=subprocess.PIPE, text=True)
    assert is_reading.wait(60)
    upgrade = rig.tarn("upgrade", mount)
    assert reader.poll() is None, "the read was not held up"
    is_upgraded.set()
    rig.expect(upgrade.returncode == 0, f"the upgrade was refused: {upgrade.stderr!r}")
    rig.expect(reader.communicate()[0].strip() == hashlib.sha256(content).hexdigest(), "the read gave other bytes")
    rig.expect(all(saver.poll() is None for saver in savers), "a save failed")
