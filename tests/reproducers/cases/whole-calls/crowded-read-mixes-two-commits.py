"""A large `read` shows one commit, even if it covers over 64 MiB that its own mount has yet to store."""
import os
import threading

MIB = 1 << 20
SIZE = 74 * MIB


def run(rig):
    rig.start(latency="0")
    is_over = threading.Event()

    def hold_packs(method, path, headers, forward):
        if method == "PUT" and int(headers["Content-Length"]) > MIB:
            is_over.wait()
        return forward()

    b, a = rig.mount("b"), rig.mount("a", env=rig.proxy(hold_packs))
    there = os.open(b / "file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(there, SIZE), os.fsync(there)
    here = os.open(a / "file", os.O_RDWR)
    os.pwrite(here, os.urandom(SIZE - 2), 1)

    def change_both_ends():
        for number in range(1 << 30):
            os.pwrite(there, bytes([number % 256]), 0), os.pwrite(there, bytes([number % 256]), SIZE - 1), os.fsync(there)
            if is_over.wait(0.005):
                return

    (writer := threading.Thread(target=change_both_ends)).start()
    for _ in range(5):
        found = os.pread(here, SIZE, 0)
        rig.expect(len(found) == SIZE and found[0] == found[-1], f"a read gave {len(found)} bytes of {SIZE}, whose ends differ")
    is_over.set(), writer.join()
