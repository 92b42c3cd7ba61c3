"""While the store is paused, 1,000 waiting writes of nearly 1 MiB do not all stay in the daemon's memory. Each is then saved whole."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

COUNT = 1000


def content(number):
    return b"%8d" % number * 125_000


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a")
    files = [os.open(a / str(number), os.O_WRONLY | os.O_CREAT | os.O_APPEND * (number % 2)) for number in range(COUNT)]
    rig.pause("store")
    with ThreadPoolExecutor(COUNT) as pool:
        writes = [pool.submit(os.write, file, content(number)) for number, file in enumerate(files)]
        time.sleep(1)
        peak = rig.memory_mb("a")
        rig.resume("store")
        while not all(write.done() for write in writes):
            peak = max(peak, rig.memory_mb("a"))
            time.sleep(0.02)
    assert {write.result() for write in writes} == {len(content(0))}
    print("peak", peak)
    rig.expect(peak < 800, f"the daemon reached {peak:.0f} MiB")
    for number, file in enumerate(files):
        os.close(file)
        rig.expect((a / str(number)).read_bytes() == content(number), "a file has the wrong bytes")
