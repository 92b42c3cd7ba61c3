"""A large `read` returns its full count if the file is committed meanwhile, even where the daemon has no room to remember the version that it began with."""
import os
import threading
import time

MIB = 1 << 20
SIZE = 96 * MIB


def run(rig):
    rig.start(latency="0")
    a = rig.mount("a")
    file, data = os.open(a / "file", os.O_RDWR | os.O_CREAT), os.urandom(SIZE)
    os.write(file, data), os.fsync(file)
    for _ in range(3):
        # Small, separate writes stay in the daemon's memory.
        for at in range(0, SIZE, MIB // 4):
            os.pwrite(file, data[at:at + MIB // 4 - 1], at)
        found = []
        readers = [threading.Thread(target=lambda: found.append(os.pread(file, SIZE, 0))) for _ in range(4)]
        for reader in readers:
            reader.start()
        time.sleep(0.05)
        os.fsync(file)
        for reader in readers:
            reader.join()
        rig.expect(len(found) == len(readers), "a read failed")
        for one in found:
            rig.expect(one == data, f"a read of {SIZE} bytes gave {len(one)}")
