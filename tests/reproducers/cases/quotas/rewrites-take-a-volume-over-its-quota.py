"""A mount that writes alone keeps to its quota, even if a file is filled again after `ftruncate` has given its room to another."""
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
