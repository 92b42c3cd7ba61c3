"""A stalled mount's rewrite or write replaces nothing that another mount has saved meanwhile, even if that has truncated the file exactly 65,536 times.

That would bring a count of 16 bits round again. With no stall, the last call wins and both closes succeed.
"""
import contextlib
import os

from lost_tokens import stalled, succeeds

TIMEOUT = 400


def run(rig):
    rig.start(latency="0")
    b = rig.mount("b")
    for name, flags, stalls, last in ("calm", os.O_TRUNC, False, b"longer"), ("rewrite", os.O_TRUNC, True, b"longer"), ("write", 0, True, b""):
        # On a busy machine the stall can be long enough for a lapse, so each scene has its own mount.
        a = rig.mount(name)
        (b / name).write_bytes(b"old")
        writer = os.open(a / name, os.O_WRONLY | flags)
        os.pwrite(writer, b"mine", 0 if flags else 3)
        with stalled(rig, name) if stalls else contextlib.nullcontext():
            for _ in range(65535 if stalls else 1):
                os.truncate(b / name, 0)
            (b / name).write_bytes(last)
        rig.expect(succeeds(os.close, writer) != stalls, f"{name}: the close had the wrong outcome")
        rig.expect((found := (b / name).read_bytes()) == last, f"{name}: the file is {found}")
