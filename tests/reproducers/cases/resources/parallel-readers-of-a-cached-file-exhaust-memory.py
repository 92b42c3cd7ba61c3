"""A daemon stays under 500 MiB while eight programs each stream their own part of a file that is in its disk cache."""
import os
import subprocess
import time

READERS, PART_MIB, MEMORY_MIB_MAX = 8, 128, 500


def run(rig):
    rig.start(latency="1")
    a = rig.mount("a", "--cache-size", "4GB")
    with open(a / "big", "wb") as file:
        file.writelines(os.urandom(1 << 20) for _ in range(READERS * PART_MIB))

    def read_all():
        copy = ["dd", f"if={a}/big", "of=/dev/null", "bs=1M", "status=none", f"count={PART_MIB}"]
        readers, peak = [subprocess.Popen([*copy, f"skip={part * PART_MIB}"]) for part in range(READERS)], 0
        while any(reader.poll() is None for reader in readers):
            peak = max(peak, rig.memory_mb("a"))
            time.sleep(0.01)
        assert not any(reader.returncode for reader in readers)
        return peak

    read_all()
    assert rig.umount("a").returncode == 0
    rig.mount("a", "--cache-size", "4GB")
    peak = max(read_all() for _ in range(3))
    print("peak", peak)
    rig.expect(peak < MEMORY_MIB_MAX, f"the daemon reached {peak:.0f} MiB")
