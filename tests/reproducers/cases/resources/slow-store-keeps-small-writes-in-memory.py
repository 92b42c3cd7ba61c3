"""On a slow store, small writes to thousands of open files keep far more than the promised 100 MiB or so in memory.

With 100 ms a request in place of 400, the daemon stays under 200 MiB.
"""
import os
import resource

TIMEOUT = 400
FILES, MEMORY_MB_MAX = 7000, 250


def run(rig):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * FILES, 2 * FILES))
    rig.start(latency="400")
    mount, files, peak = rig.mount("a"), [], 0
    while len(files) < FILES and peak < MEMORY_MB_MAX:
        files.append(os.open(mount / str(len(files)), os.O_WRONLY | os.O_CREAT))
        os.write(files[-1], b"%06d" % len(files) * 10_000)
        peak = max(peak, rig.memory_mb("a"))
    rig.expect(peak < MEMORY_MB_MAX, f"the daemon held {peak:.0f} MiB after {len(files)} writes of 60 kB")
    rig.kill("a")  # Each close would wait for the store.
