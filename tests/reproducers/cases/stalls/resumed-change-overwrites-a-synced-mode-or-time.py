"""A mount that is back from a short cut does not replace a file's time, or its mode, that another has set and synced meanwhile.

It had made its own change just after another mount's change to the file, which it was still carrying. Only the file's times show a `touch -m`, or a `chmod` to the mode that the store still has.
"""
import os
import threading

CARRIES = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    other, stalled = rig.mount("other", env=held), rig.mount("stalled", env=held)
    for name in "time", "mode":
        (other / name).write_text("work")
        os.chmod(other / name, 0o600), os.utime(other / name, (1, 1))
    os.fsync(os.open(other, os.O_RDONLY))
    may_store.clear()
    if CARRIES:
        os.utime(other / "time", (1, 500)), os.utime(other / "mode", (1, 500))
    os.utime(stalled / "time", (1, 1000)), os.chmod(stalled / "mode", 0o666)
    rig.cut("stalled")
    may_store.set()
    os.utime(other / "time", (1, 2000)), os.chmod(other / "mode", 0o600)
    for name in "time", "mode":
        os.fsync(os.open(other / name, os.O_RDONLY))
    rig.heal("stalled")
    os.listdir(stalled)
    rig.expect(os.stat(other / "time").st_mtime == 2000, "the earlier time has replaced the later, synced one")
    rig.expect(os.stat(other / "mode").st_mode & 0o777 == 0o600, "the earlier mode 666 has replaced the later, synced 600")
