"""A mount dies while it is copying the fragments that a truncation keeps. The file is whole, and no later commit brings those copies back."""
import contextlib
import ctypes
import os
import threading

FRAGMENTS, PUNCH_HOLE = 263_000, 3


def run(rig):
    rig.start(latency="5")
    is_halving, has_stored_a_step = threading.Event(), threading.Event()
    first = threading.Lock()

    def store_one_segment(method, path, headers, forward):
        if not is_halving.is_set() or "/log/" not in path or int(headers.get("Content-Length", 0)) < 10_000:
            return forward()
        if first.acquire(blocking=False):
            answer = forward()
            has_stored_a_step.set()
            return answer

    b, a = rig.mount("b"), rig.mount("a", env=rig.proxy(store_one_segment))
    half = b"x\0" * FRAGMENTS
    rig.fragment(a / "file", 2 * FRAGMENTS)
    before = (b / "file").stat().st_ctime_ns

    def halve():
        with contextlib.suppress(OSError):
            os.truncate(a / "file", len(half))

    is_halving.set()
    threading.Thread(target=halve, daemon=True).start()
    has_stored_a_step.wait()
    rig.kill("a")
    found = (b / "file").read_bytes()
    # Each step sets the file's time of change.
    assert (b / "file").stat().st_ctime_ns != before and found != half, "the mount did not die between two steps"
    rig.expect(found == half + half[:-1], "the steps have changed the file")
    with open(b / "file", "r+b", buffering=0) as file:
        assert ctypes.CDLL(None).fallocate(file.fileno(), PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(len(half))) == 0
    rig.expect((b / "file").read_bytes() == bytes(len(half)) + found[len(half):], "a hole has bytes in it")
