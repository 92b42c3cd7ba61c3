"""On a volume that is over its quota, by a little or by far, a rewrite can put as many bytes as the file held anywhere.

That includes appends, a copy that skips the same holes or others, and a rewrite that is synced on its way. No other file gets its room.
"""
import contextlib
import itertools
import os

SIZE = 2 << 20
# Where the old bytes begin, where the new ones do, and the flags.
REWRITES = [(0, 0, os.O_APPEND), (4096, 0, 0), (SIZE, SIZE, 0), (0, 3 * SIZE, 0)]


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    for limit, is_synced in itertools.product([SIZE - 1, SIZE // 8], [False, True]):
        for old, new, flags in REWRITES:
            rig.tarn("quota", rig.url, "1GB", check=True)
            with open(a / "file", "wb") as file:
                os.pwrite(file.fileno(), bytes(SIZE), old)
            rig.tarn("quota", rig.url, limit, check=True)
            try:
                with open(os.open(a / "file", os.O_WRONLY | os.O_TRUNC | flags), "wb") as file:
                    file.seek(new)
                    for _ in range(2):
                        if is_synced:
                            os.fsync(file)
                        with contextlib.suppress(OSError):
                            (a / "other").write_bytes(b"x")
                        file.write(b"n" * (SIZE // 2))
            except OSError as error:
                rig.expect(False, f"a rewrite from {old} to {new} gave: {error.strerror}")
            rig.expect((a / "file").read_bytes() == bytes(new) + b"n" * SIZE, f"the file is left with {(a / 'file').stat().st_size} bytes")
            rig.expect(not (a / "other").read_bytes(), "another file got the room")
