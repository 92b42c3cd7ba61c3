"""A sendfile does not stall on a file that other mounts keep rewriting at different sizes."""
import contextlib
import os
import random
import threading
import time


def run(rig):
    rig.start(latency="0")
    a, b, c = rig.mount("a"), rig.mount("b"), rig.mount("c")
    (a / "file").touch()
    (b / "other").write_bytes(b"x")
    deadline, delays = time.monotonic() + 25, []

    def goes_on():
        return time.monotonic() < deadline and not rig.findings

    def rewrite(mount):
        with contextlib.suppress(OSError):
            (mount / "file").write_bytes(b"x" * random.choice([48, 9_000, 85_000, 222_288]))

    def keep_rewriting(mount):
        while goes_on():
            rewrite(mount)
            time.sleep(random.random() * 0.01)

    def watch_the_machine():
        """A busy machine would hold up the reads of another file too."""
        while goes_on():
            began = time.monotonic()
            with contextlib.suppress(OSError):
                (b / "other").read_bytes()
            time.sleep(0.02)
            delays.append(time.monotonic() - began)

    held, copy = os.open(b / "file", os.O_RDONLY), os.memfd_create("copy")
    threads = [threading.Thread(target=keep_rewriting, args=(mount,)) for mount in (a, c)]
    threads.append(threading.Thread(target=watch_the_machine))
    for thread in threads:
        thread.start()
    while goes_on():
        rewrite(b)
        for _ in range(3):
            os.lseek(copy, 0, os.SEEK_SET)
            first, began = len(delays), time.monotonic()
            with contextlib.suppress(OSError):
                os.sendfile(copy, held, 0, 1 << 20)
            took, meanwhile = time.monotonic() - began, delays[first:]
            if len(meanwhile) >= 20 and max(meanwhile) < 0.2:
                rig.expect(took < 1, f"sendfile took {took:.2f} s, while another file was read {len(meanwhile)} times")
    for thread in threads:
        thread.join()
