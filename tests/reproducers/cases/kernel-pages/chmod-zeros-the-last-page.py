"""A chmod that is under way while another mount appends puts no zeros into the bytes that a splice has taken, and does not lower the kernel's size."""
import os
import threading
import time


def run(rig):
    rig.start(latency="2")
    holding, released, is_closed = threading.Event(), threading.Event(), threading.Event()

    def hold(method, path, headers, forward):
        if holding.is_set() and method == "PUT" and "/log/" in path:
            released.wait(20)
        return forward()

    env = rig.proxy(hold)
    a, b = rig.mount("a", "--async-close", env=env), rig.mount("b", env=env)

    def link():
        # A chmod that follows its thread's close, as a linker's does, waits for the store.
        (b / "file").write_bytes(b"x" * 100)
        is_closed.set()
        holding.wait()
        os.chmod(b / "file", 0o755)

    linker = threading.Thread(target=link)
    linker.start()
    is_closed.wait()
    file, (source, sink) = os.open(b / "file", os.O_RDONLY), os.pipe()
    assert os.sendfile(os.memfd_create("old"), file, 0, 1000) == 100
    holding.set()
    time.sleep(0.2)
    log = os.open(a / "file", os.O_WRONLY | os.O_APPEND)
    os.write(log, b"y" * 100)
    os.close(log)
    # The first lookup drops the old pages, and the reply to the second raises the kernel's size.
    for _ in range(2):
        os.open(b / "file", os.O_PATH)
    is_under_way = linker.is_alive()
    count = os.splice(file, sink, 1000, offset_src=0)
    released.set()
    linker.join()
    assert is_under_way
    sent = os.read(source, count)
    rig.expect(sent == b"x" * 100 + b"y" * 100, f"splice gave {count} bytes, of which {sent.count(0)} are zeros")
