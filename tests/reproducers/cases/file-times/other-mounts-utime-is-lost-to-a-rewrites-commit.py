"""A time that another mount sets after a rewrite's last write outlasts that commit, however the bytes were written and whatever was set before."""
import os

FIRST, CHOSEN = 1_500_000_000, 1_577_836_800
SCENES = {
    "plain": (os.O_TRUNC, [CHOSEN]),
    "O_TRUNC and O_APPEND": (os.O_TRUNC | os.O_APPEND, [CHOSEN]),
    "O_APPEND and ftruncate": (os.O_APPEND, [CHOSEN]),
    "set and put back": (os.O_TRUNC, [CHOSEN, FIRST]),
}


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name, (flags, times) in SCENES.items():
        (a / name).write_bytes(b"old")
        os.utime(a / name, (FIRST, FIRST))
        file = os.open(a / name, os.O_WRONLY | flags)
        if not flags & os.O_TRUNC:
            os.ftruncate(file, 0)
        os.write(file, b"new")
        for chosen in times:
            os.utime(b / name, (chosen, chosen))
        os.close(file)
        assert (b / name).read_bytes() == b"new"
        found = (b / name).stat().st_mtime
        rig.expect(found == times[-1], f"{name}: the time was set to {times[-1]} after the last write, and is {found:.0f}")
