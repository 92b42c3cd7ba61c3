"""After a synchronous append has raced with other mounts' truncations, and every call has returned, `sendfile` sends zeros that the file never held, or stops before its end.

Kind: wrong-answer
Needs: plain use
Promise: 42, that after a commit all mounts' `sendfile` shows its bytes, and 44. Its exception is for a file that another mount is growing just then,
but here all have been quiet for a second. `FIONREAD` is wrong far more often, with two mounts, and also after a plain append and close.
Cause: not traced. The kernel ends a WRITE by raising its size to that request's end, whatever it was told meanwhile. The mirror seems to count the
size that it told as taken, so `has_miscounted_appends` and `catch_up` in crates/mirror find nothing to do. It is probably that of
seek-to-the-end-finds-a-size-that-never-was, but needs no handle that writes through the kernel's pages.
Fix: take no size as the kernel's if it was told while a WRITE was under way, and bring it again once that call has returned.
Seen: 3 of 3 runs; the control, whose calls do not overlap, held in 1 of 1.
"""
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

FILES = 12


def send(file):
    with open(os.memfd_create("sink"), "rb") as sink:
        return os.pread(sink.fileno(), os.sendfile(sink.fileno(), file, 0, 9999), 0)


def race(rig, paths, deadline):
    paths[0].touch()
    readers = [os.open(path, os.O_RDONLY) for path in paths]
    appenders = [os.open(path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC) for path in paths]
    while not rig.findings and time.monotonic() < deadline:
        third = random.choice([(os.write, appenders[2], b"cc"), (os.truncate, paths[2], random.randrange(8))])
        calls = [(os.write, appenders[0], b"aa"), (os.truncate, paths[1], random.randrange(8)), third]
        threads = [threading.Timer(random.random() * 0.002, call, args) for call, *args in calls]
        for thread in random.sample(threads, 3):
            thread.start()
            if os.environ.get("CONTROL"):
                thread.join()
        for thread in threads:
            thread.join()
        if len(set(map(send, readers))) > 1:
            time.sleep(1)
            sent, content = list(map(send, readers)), paths[1].read_bytes()
            rig.expect(set(sent) == {content}, f"the file holds {content}, and the mounts send {sent}")


def run(rig):
    rig.start(latency="1-3")
    mounts, deadline = [rig.mount(name) for name in "abc"], time.monotonic() + 60
    with ThreadPoolExecutor(FILES) as pool:
        list(pool.map(lambda number: race(rig, [top / str(number) for top in random.sample(mounts, 3)], deadline), range(FILES)))
