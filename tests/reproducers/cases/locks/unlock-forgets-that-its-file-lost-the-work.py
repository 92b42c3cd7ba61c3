"""An unlock fails if its file has lost work under the lock, even after that lock was repeated or widened, or its daemon upgraded."""
import contextlib
import fcntl
import mmap
import os


def run(rig):
    rig.start("--quota", "1MB", latency="5")
    b, a = rig.mount("b"), rig.mount("a")

    def ranged(file, kind):
        fcntl.lockf(file, kind, 0 if kind == fcntl.LOCK_UN else 65536)

    scenes = {
        "repeat": (fcntl.flock, lambda file: fcntl.flock(file, fcntl.LOCK_EX)),
        "wider-lock": (ranged, lambda file: fcntl.lockf(file, fcntl.LOCK_EX, 70000)),
        "shared-lock": (ranged, lambda file: fcntl.lockf(file, fcntl.LOCK_SH, 1, 90000)),
        "upgrade": (fcntl.flock, lambda _: rig.tarn("upgrade", a, check=True)),
    }
    files = {name: os.open(a / name, os.O_RDWR | os.O_CREAT) for name in [*scenes, "filler"]}
    for name in scenes:
        os.ftruncate(files[name], 65536)
    with contextlib.suppress(OSError):
        while True:
            os.write(files["filler"], bytes(4096))
    for name, (lock, between) in scenes.items():
        lock(file := files[name], fcntl.LOCK_EX)
        pages = files[name] = mmap.mmap(file, 0)
        pages[:] = b"work" * 16384
        with contextlib.suppress(OSError):
            os.pread(file, 65536, 0)  # This has the pages written back, as the kernel would in time.
        with contextlib.suppress(OSError):
            if not os.environ.get("CONTROL"):
                between(file)
            lock(file, fcntl.LOCK_UN)
            found = (b / name).read_bytes()[:4]
            rig.expect(found == b"work", f"after the {name}, the unlock succeeded, but the file holds {found}")
