"""A mount that writes alone takes a volume far over its quota, if a truncated file is filled again after its room has gone to another.

The room must be free at once, and the rewrite must fit, so the limit gives, by at most a factor of two. To keep it, one of those
writes would have to be refused (journal/bugs/rewrite-finds-its-room-taken.md).
"""
import contextlib
import os

QUOTA, SIZE, LEEWAY = 10 << 20, 8 << 20, 1 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a = rig.mount("a")
    for how, is_committed in ("ftruncate", False), ("a shell's >", True):
        (a / "file").write_bytes(bytes(SIZE))
        with open(a / "file", "r+b", buffering=0) as file:
            file.truncate(0)
            if is_committed:
                os.close(os.dup(file.fileno()))
            with contextlib.suppress(OSError):
                (a / "other").write_bytes(bytes(SIZE))
            with contextlib.suppress(OSError):
                for _ in range(32):
                    file.truncate(file.tell())
                    file.write(bytes(SIZE // 32))
                    os.fsync(file.fileno())
        used = sum(path.stat().st_size for path in a.iterdir())
        rig.expect(used <= QUOTA + LEEWAY, f"after {how}, {used} bytes are stored under a quota of {QUOTA}")
        (a / "other").unlink()
