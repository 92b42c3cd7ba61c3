"""The room that a shell's `>` frees is not given out twice, even if its mount is stalled."""
import contextlib
import os
import time

MIB = 1 << 20
QUOTA, SIZE = 10, 8


def run(rig):
    rig.start("--quota", f"{QUOTA}MiB", latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (b / "first").write_bytes(bytes(SIZE * MIB))

    def rewrite_across_a_stall(name):
        sizes = {path: path.stat().st_size for path in b.iterdir()}
        rewrites = {os.open(path, os.O_WRONLY | os.O_TRUNC): size for path, size in sizes.items()}
        for file in rewrites:
            # As with a shell's `>`, this commits the truncation.
            os.close(os.dup(file))
        time.sleep(1)
        rig.pause("b")
        with contextlib.suppress(OSError):
            (a / name).write_bytes(bytes(SIZE * MIB))
        rig.resume("b")
        for file, size in rewrites.items():
            with open(file, "wb") as rewrite:
                rewrite.write(bytes(size))

    for name in "second", "third":
        # Only the limit is judged here. `rewrite-finds-its-room-taken` judges the rewrite.
        with contextlib.suppress(OSError):
            rewrite_across_a_stall(name)
    total = sum(path.stat().st_size for path in a.iterdir()) // MIB
    rig.expect(total <= QUOTA + 1, f"a volume with a quota of {QUOTA} MiB holds {total} MiB")
