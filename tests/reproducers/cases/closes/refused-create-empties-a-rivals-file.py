"""A file keeps its bytes if it gets its name from another mount during an `open` with `O_CREAT | O_TRUNC`, which Landlock then refuses."""
import contextlib
import ctypes
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

CREATE_RULESET, RESTRICT_SELF, WRITE_FILE = 444, 446, 1 << 1


def confine_thread():
    libc = ctypes.CDLL(None)
    rules = libc.syscall(CREATE_RULESET, struct.pack("Q", WRITE_FILE), ctypes.c_size_t(8), 0)
    assert libc.syscall(RESTRICT_SELF, rules, 0) == 0


def create(path, delay):
    time.sleep(delay)
    os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)


def run(rig):
    rig.start(latency="1")
    b, a = rig.mount("b"), rig.mount("a")
    with ThreadPoolExecutor(1, initializer=confine_thread) as sandbox:
        for turn in range(500):
            (b / f"saved-{turn}").write_bytes(b"saved")
            opening = sandbox.submit(create, a / str(turn), turn % 20 * 1e-5)
            with contextlib.suppress(FileExistsError):
                os.link(b / f"saved-{turn}", b / str(turn))
            assert isinstance(opening.exception(), PermissionError), opening.exception()
    rig.umount("a")
    emptied = sum(path.read_bytes() != b"saved" for path in b.glob("saved-*"))
    rig.expect(not emptied, f"every open was refused, and {emptied} of 500 files are empty")
