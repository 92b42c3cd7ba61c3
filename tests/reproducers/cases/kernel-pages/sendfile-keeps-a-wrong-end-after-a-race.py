"""Once a synchronous append and other mounts' truncations have all returned, `sendfile` sends just the file's bytes on every mount."""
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
