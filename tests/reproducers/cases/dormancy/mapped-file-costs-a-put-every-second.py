"""A minute after the last change, a volume with a mapped file and a polling editor makes few requests.

Its read leases are then long, and a close still returns only once a stalled mount's mapping cannot show the old bytes.
"""
import os
import threading
import time

TIMEOUT = 240


def run(rig):
    rig.start(latency="5")
    requests = []

    def count(method, path, _headers, forward):
        requests.append((method, path))
        return forward()

    counted = rig.proxy(count)
    a, b = rig.mount("a", env=counted), rig.mount("b", env=counted)
    (a / "file").write_bytes(b"old")
    look, is_over = rig.mapper(b / "file"), threading.Event()
    assert look() == b"old"

    def poll():
        while not is_over.wait(.5):
            (a / "file").stat()

    threading.Thread(target=poll, daemon=True).start()
    time.sleep(65)
    requests.clear()
    time.sleep(30)
    rig.expect(len(requests) <= 6, f"in 30 s there were {len(requests)} requests: {set(requests)}")
    rig.expect(look() == b"old", "the mapping is wrong")
    rig.pause("b")
    file = os.open(a / "file", os.O_WRONLY)
    os.write(file, b"new")
    os.close(file)
    threading.Timer(1, rig.resume, ["b"]).start()
    rig.expect(look() == b"new", "a stalled mount's mapping showed old bytes after the close")
    is_over.set()
