"""While no checkpoint ends, saves go on, and the lanes stay within their bound: files that get no room there go in packs."""
import os
from concurrent.futures import ThreadPoolExecutor

from backlogs import MIB, holding_repacks, lane_bytes

TIMEOUT = 200
# The limit for files of 1 MiB or more, the mounts' windows, and the metadata.
LARGE_FILES_BOUND = (16 + 32 + 1) * MIB


def run(rig):
    rig.start(latency="5")
    env, is_over = holding_repacks(rig)
    rig.mount("steward", "--cache-size", "0", env=env)
    mounts, noise, files = [rig.mount(name, "--cache-size", "0") for name in "ab"], os.urandom(4 * MIB), {}

    def save(count, size, threads=16):
        names = range(len(files), len(files) + count)
        files.update(dict.fromkeys(names, size))
        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(lambda name: (mounts[name % 2] / str(name)).write_bytes(noise[name:name + size]), names))
        return lane_bytes(rig)

    # Beside another upload, such a file would go in a pack anyway.
    assert save(20, 3 * MIB, threads=1) >= 16 * MIB, "the files did not go into the lanes"
    held = save(16, 3 * MIB)
    rig.expect(held <= LARGE_FILES_BOUND, f"the lanes hold {held // MIB} MiB of large files")
    while held < 64 * MIB:
        held = save(16, 3 * MIB // 4)
    # Each mount has now heard of all that, or will have after these.
    held = save(16, MIB // 2)
    added = save(16, MIB // 2) - held
    rig.expect(added < MIB // 2, f"smaller files added {added} bytes to lanes that held {held // MIB} MiB")
    save(4, 1000)
    is_over.set()
    for name, size in files.items():
        rig.expect((mounts[1 - name % 2] / str(name)).read_bytes() == noise[name:name + size], f"file {name} is wrong")
