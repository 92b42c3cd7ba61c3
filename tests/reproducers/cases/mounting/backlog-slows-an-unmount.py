"""While checkpoints are behind, a commit waits for up to 2 s. Those waits do not add up when a daemon stops with files open."""
import os
import signal
import threading
import time

from backlogs import MIB, lane_bytes

TIMEOUT, FILES, SIZE = 200, 24, 256 << 10


def run(rig):
    rig.start(latency="0")
    is_over = threading.Event()

    def hold_checkpoints(method, path, headers, forward):
        if method == "PUT" and "/repack/" in path:
            is_over.wait()
        return forward()

    rig.mount("steward", env=rig.proxy(hold_checkpoints))
    a, content = rig.mount("a"), os.urandom(SIZE)
    for index in range(88):
        (a / f"backlog{index}").write_bytes(os.urandom(768 << 10))
    assert lane_bytes(rig) >= 64 * MIB, "the lanes did not fill"
    for index in range(FILES):
        os.write(os.open(a / str(index), os.O_WRONLY | os.O_CREAT), content)
    start = time.monotonic()
    os.kill(rig.pids["a"], signal.SIGTERM)
    while rig.alive("a"):
        time.sleep(0.1)
    rig.expect(time.monotonic() - start < 30, f"the daemon took {time.monotonic() - start:.0f} s to stop")
    is_over.set()
    rig.kill("a")
    b = rig.mount("b")
    rig.expect(all((b / str(index)).read_bytes() == content for index in range(FILES)), "an open file lacks its bytes")
