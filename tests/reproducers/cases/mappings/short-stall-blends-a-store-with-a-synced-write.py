"""A store on a mount that stalls is never blended with another mount's synced write of the same bytes."""
import contextlib
import mmap
import os
import threading

WRITES = {"changed": b"balance=1005", "reset": b"balance=1000"}


def run(rig):
    rig.start(latency="2")
    b, a, mappings = rig.mount("b"), rig.mount("a"), {}
    for name in WRITES:
        (b / name).write_bytes(b"balance=1000".ljust(8192))
        mappings[name] = mmap.mmap(file := os.open(a / name, os.O_RDWR), 0)
        mappings[name][:12] = b"balance=2000"
        os.pread(file, 8192, 0)  # This has the page written back, as the kernel would in time.
    if not os.environ.get("CONTROL"):
        rig.pause("a")
    (timer := threading.Timer(4, rig.resume, ["a"])).start()
    for name, record in WRITES.items():
        with open(b / name, "r+b", buffering=0) as other:
            other.write(record)
            os.fsync(other)
    timer.join()
    for name, record in WRITES.items():
        outcome = "failed"
        with contextlib.suppress(OSError):
            mappings[name].flush()
            outcome = "succeeded"
        found = (b / name).read_bytes()[:12]
        rig.expect(found == record, f"{record} was synced over the store of b'balance=2000', whose msync {outcome}, and the file has {found}")
