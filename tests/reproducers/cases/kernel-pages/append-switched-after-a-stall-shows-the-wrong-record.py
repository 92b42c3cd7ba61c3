"""A synchronous descriptor makes its first append just as its mount is back from a stall, in which another mount has appended. `sendfile` beside it shows only what the file has."""
import fcntl
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

RECORD, ROUNDS, FILES = 8192, 6, 12


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")

    def append(here, go, delay):
        go.wait(), time.sleep(delay)
        fcntl.fcntl(here, fcntl.F_SETFL, os.O_APPEND)
        os.write(here, b"a" * RECORD)

    def send(reader, appended):
        copy, seen = os.memfd_create("copy"), set()
        for _ in iter(appended.done, True):
            os.lseek(copy, 0, os.SEEK_SET)
            count = os.sendfile(copy, reader, 0, 3 * RECORD)
            seen |= {(start, os.pread(copy, 1, start)) for start in range(0, count, 4096)}
        return [at for at, byte in seen if os.pread(reader, 1, at) != byte]

    for turn in range(ROUNDS):
        names, go = [f"{turn}-{number}" for number in range(FILES)], threading.Event()
        for name in names:
            (b / name).write_bytes(b"o" * RECORD)
        files = [(os.open(a / name, os.O_WRONLY | os.O_SYNC), os.open(a / name, os.O_RDONLY)) for name in names]
        for _, reader in files:
            os.sendfile(os.memfd_create("copy"), reader, 0, RECORD)
        rig.pause("a")
        for name in names:
            with open(b / name, "ab") as there:
                there.write(b"b" * RECORD)
        with ThreadPoolExecutor(2 * FILES) as pool:
            appends = [pool.submit(append, here, go, number * 0.005) for number, (here, _) in enumerate(files)]
            senders = [pool.submit(send, reader, appended) for (_, reader), appended in zip(files, appends)]
            time.sleep(0.1)
            if turn % 2:
                go.set(), time.sleep(0.1)
            rig.resume("a"), go.set()
        for name, appended, sender in zip(names, appends, senders):
            appended.result()
            rig.expect(not sender.result(), f"sendfile showed pages of {name} that the file never had")
