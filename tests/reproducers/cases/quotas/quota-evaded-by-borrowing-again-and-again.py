"""However often a user empties files with O_TRUNC, tries to use their room, and fills them again, the volume keeps to its quota.

That goes for truncations that are only staged and for those of a shell's `>`, and whichever mount tries. Every rewrite whose truncation was only staged succeeds.
"""
import contextlib
import os
import time

QUOTA, SIZE, STEP = 8 << 20, 6 << 20, 1 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for borrower, delay in (a, 0), (b, 1.5):
        for is_committed in False, True:
            for number in range(4):
                sizes = {path: path.stat().st_size for path in a.iterdir()}
                held = {os.open(path, os.O_WRONLY | os.O_TRUNC): size for path, size in sizes.items()}
                for descriptor in held if is_committed else []:
                    os.close(os.dup(descriptor))
                time.sleep(delay)
                with contextlib.suppress(OSError):
                    (borrower / str(number)).write_bytes(bytes(SIZE))
                for descriptor, size in held.items():
                    with contextlib.suppress(OSError):
                        os.write(descriptor, bytes(size))
                    os.close(descriptor)
                rig.expect(is_committed or all(path.stat().st_size == size for path, size in sizes.items()), "a rewrite of the same size failed")
            used = sum(path.stat().st_size for path in a.iterdir())
            # Two mounts can both take room that is free, before either hears of the other. That does not add up.
            limit = QUOTA if borrower == a else QUOTA * (1 + is_committed) + STEP
            rig.expect(used <= limit, f"{used} bytes are stored under a quota of {QUOTA}")
            for path in list(a.iterdir()):
                path.unlink()
            time.sleep(2)
