"""Another mount sees a synchronous write whole, up to the count that it returns, or not at all, even under a daemon that may not trace it."""
import os
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate

DATA = b"n" * (4 << 20)


def run(rig):
    rig.start(latency="20")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing())
    (a / "f").touch()
    file, seen = os.open(a / "f", os.O_RDWR | os.O_SYNC), set()
    with ThreadPoolExecutor() as pool:
        counts = pool.submit(lambda: [os.write(file, DATA) for _ in range(10)])
        while not counts.done():
            seen.add((b / "f").stat().st_size)
    assert len(seen) > 1
    parts = seen - {0, *accumulate(counts.result())}
    rig.expect(not parts, f"{len(parts)} of the {len(seen)} sizes that were seen lie within a call")
