"""One `read` through io_uring, of however small a file, can give an old version followed by the end of a new and longer one.

io_uring takes a short count for a reason to read on, and Tarn cannot tell that second request from a new call. A slow store here leaves room for the
other mount's commit between the two. An ordinary `pread` is the control.
"""
import ctypes
import os
import threading
import time

OLD, NEW = b"o" * 100, b"n" * 200


def run(rig):
    tree = rig.home / "tree"
    tree.mkdir()
    (tree / "file").write_bytes(OLD)
    rig.start(latency="1-2")
    uring = rig.uring()

    def read_beside_a_rewrite(name, read):
        url, may_fetch = f"s3://b/{name}", threading.Event()

        def hold_packs(method, path, headers, forward):
            if method == "GET" and "pack/" in path:
                may_fetch.wait()
            return forward()

        def rewrite():
            time.sleep(1)
            (writer / "file").write_bytes(NEW)
            may_fetch.set()

        rig.tarn("create", url, "--from", tree, check=True)
        writer = rig.mount(f"{name}-writer", url=url)
        reader = rig.mount(f"{name}-reader", url=url, env=rig.proxy(hold_packs))
        with open(reader / "file", "rb") as file:
            threading.Thread(target=rewrite).start()
            return read(file.fileno())

    def read_through_io_uring(descriptor):
        buffer = ctypes.create_string_buffer(4096)
        length = uring(0, descriptor, buffer, len(buffer), ctypes.c_long(0), 0)
        assert length >= 0, os.strerror(-length)
        return buffer.raw[:length]

    assert read_beside_a_rewrite("plain", lambda descriptor: os.pread(descriptor, 4096, 0)) in (OLD, NEW), "the control failed"
    found = read_beside_a_rewrite("uring", read_through_io_uring)
    rig.expect(found in (OLD, NEW), f"one read gave {found.count(b'o')} old bytes and {found.count(b'n')} new ones")
