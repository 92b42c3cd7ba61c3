"""The leeway that a rewrite has beyond the quota does not add up, even if each truncation between its writes frees something.

A user empties files on one mount and keeps them open, while another mount gives their room to new files. The user then fills them
again in small steps, and cuts one byte off an idle file before each, which makes the mount take the present use for the level to go back to.
"""
import contextlib
import os
import time

QUOTA, SIZE, STEP, LEEWAY = 20_000_000, 15_000_000, 500_000, 1 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    a.chmod(0o1777)
    os.seteuid(1000)
    (a / "idle").write_bytes(bytes(1000))
    held = []
    for number in range(3):
        (b / str(number)).write_bytes(bytes(SIZE))
        held.append(os.open(a / str(number), os.O_WRONLY))
        os.ftruncate(held[-1], 0)
        os.fsync(held[-1])
        time.sleep(1.5)
    for descriptor in held:
        with contextlib.suppress(OSError):
            for _ in range(SIZE // STEP):
                os.truncate(a / "idle", (a / "idle").stat().st_size - 1)
                os.write(descriptor, bytes(STEP))
        os.close(descriptor)
    used = sum(path.stat().st_size for path in b.iterdir())
    os.seteuid(0)
    assert used >= SIZE
    rig.expect(used <= QUOTA + 2 * LEEWAY, f"{used} bytes are stored under a quota of {QUOTA}")
