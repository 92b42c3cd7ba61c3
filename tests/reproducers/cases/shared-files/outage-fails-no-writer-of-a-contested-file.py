"""An outage of the store costs two mounts that write the same bytes only time, however long the second has waited for the first's token."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from lost_tokens import succeeds


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name, delay in ("early", 0), ("late", 2.5):
        (a / name).write_bytes(b"old")
        first, second = os.open(a / name, os.O_WRONLY | os.O_TRUNC), os.open(b / name, os.O_WRONLY)
        os.write(first, b"first")
        rig.control(down=True)
        # The early write asks for the token while the mounts still have read leases, but the rewrite may keep it for longer.
        time.sleep(delay or 0.9)
        writing = ThreadPoolExecutor().submit(succeeds, os.write, second, b"SEC")
        time.sleep(10)
        rig.control(down=False)
        outcomes = [writing.result(), succeeds(os.close, second), succeeds(os.close, first)]
        rig.expect(all(outcomes), f"{name}: the second write, its close and the first close gave {outcomes}")
        rig.expect((found := (a / name).read_bytes()) == b"SECst", f"{name}: the file holds {found}")
