"""munmap does not wait for the store, even if the read lease runs out just after its stores have had their look at the file."""
import ctypes
import os
import subprocess
import threading
import time

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
PAGE = ctypes.c_size_t(4096)


def run(rig):
    rig.start(latency="5")
    is_armed, has_fetched = threading.Event(), threading.Event()

    def end_lease_during_fetch(method, path, headers, forward):
        reply = forward()
        if method == "GET" and "pack/" in path and is_armed.is_set():
            rig.pause("store")
            # The lease has up to 1.6 s left, and the stores wait as long for these bytes.
            time.sleep(1.35)
            has_fetched.set()
        return reply

    env = rig.proxy(end_lease_during_fetch)
    steward, a = rig.mount("steward", "--cache-size", "0", env=env), rig.mount("a", env=env)
    # They start first, since a process that closes the file has the kernel write its pages back.
    script = f"read go; sleep 10; kill -CONT {rig.pids['store']}"
    wakers = {str(name): subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, bufsize=0) for name in range(4)}
    for name, waker in wakers.items():
        (a / name).write_bytes(b"." * PAGE.value)
        address = ctypes.c_void_p(libc.mmap(None, PAGE, 3, 1, os.open(a / name, os.O_RDWR), ctypes.c_long(0)))
        other = os.open(steward / name, os.O_WRONLY)
        # The writer keeps only a file's first packs, and so cannot hand its peer the bytes of this page.
        os.pwrite(other, os.urandom(32 << 20), 8 << 20), os.pwrite(other, os.urandom(8 << 20), 0)
        ctypes.memmove(address, b"new", 3)
        has_fetched.clear(), is_armed.set()
        # This has the page written back, beneath which there are now bytes that must be fetched.
        (closer := threading.Thread(target=os.close, args=[other])).start()
        assert has_fetched.wait(20)
        is_armed.clear()
        waker.stdin.write(b"\n")
        began = time.monotonic()
        libc.munmap(address, PAGE)
        took = time.monotonic() - began
        waker.kill(), rig.resume("store"), closer.join()
        if not rig.expect(took < 5, f"munmap took {took:.0f} s"):
            return
