"""Another mount reads the stores of a closed file that is unmapped while 256 reads ahead keep its RELEASE back. The control has no such reads."""
import os
import threading
import time

from late_mappings import SIZE, first_byte, store

COLD = 64 << 20


def run(rig):
    rig.start()
    (rig.mount("maker") / "cold").write_bytes(os.urandom(COLD))
    rig.umount("maker")
    go = threading.Event()
    go.set()

    def hook(method, path, headers, forward):
        if method == "GET" and "/pack/" in path:
            go.wait()
        return forward()

    b, a = rig.mount("b"), rig.mount("a", env=rig.proxy(hook))
    os.stat(a / "cold")
    for name in "control", "busy":
        (a / name).write_bytes(b"o" * SIZE)
        unmap = store(a / name)
        if name == "busy":
            go.clear()
            cold = os.open(a / "cold", os.O_RDONLY)
            for offset in range(0, COLD, COLD // 512):
                threading.Thread(target=os.posix_fadvise, args=[cold, offset, 4096, os.POSIX_FADV_WILLNEED], daemon=True).start()
            time.sleep(1)
        unmap()
        is_fresh = first_byte(b / name) == b"n"
        assert name != "control" or is_fresh, "the control failed"
        rig.expect(is_fresh, "another mount read the old bytes after the unmapping")
    go.set()
