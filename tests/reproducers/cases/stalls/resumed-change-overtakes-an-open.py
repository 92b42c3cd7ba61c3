"""A file that is written and closed is at its path, even if a stalled mount's earlier `rm` or `mv` is made again during the open.

The open is held between its lookup and its request to the daemon, by a lease of the kernel's. Meanwhile the stalled mount comes back, or so
many other files are looked up that the daemon cannot remember them all.
"""
import contextlib
import fcntl
import os
import signal
import subprocess
import threading


def remove(top):
    os.unlink(top / "dir/out")


def move_aside(top):
    os.rename(top / "dir", top / "dir.old"), os.mkdir(top / "dir")


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    is_opening = threading.Event()
    signal.signal(signal.SIGIO, lambda *_: is_opening.set())
    b = rig.mount("b")
    for name, change in ("removed", remove), ("moved", move_aside), ("crowded", move_aside):
        a = rig.mount(name, env=held)
        for directory in "dir", "crowd":
            (a / name / directory).mkdir(parents=True)
        crowd = [f"{name}/crowd/{number}" for number in range(1100 if name == "crowded" else 0)]
        for file in crowd:
            os.mknod(a / file)
        (a / name / "dir/out").write_text("old")
        may_store.clear()
        change(a / name)
        rig.pause(name)

        def come_back():
            may_store.set()
            rig.resume(name)
            with contextlib.suppress(OSError):
                (a / name / "afterwards").write_text("")

        out = b / name / "dir/out"
        assert out.exists(), f"the change was stored before the pause: {os.listdir(b / name)}"
        obstacle = os.open(out, os.O_RDONLY)
        fcntl.fcntl(obstacle, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        is_opening.clear()
        writer = subprocess.Popen(["sh", "-c", 'printf result | dd of="$0" conv=fsync status=none', out])
        while not is_opening.wait(0.05):
            assert writer.poll() is None, "the open was not held up"
        for file in crowd:
            os.stat(b / file)
        if not crowd:
            come_back()
        fcntl.fcntl(obstacle, fcntl.F_SETLEASE, fcntl.F_UNLCK), os.close(obstacle)
        rig.expect(writer.wait() == 0, f"{name}: the write failed")
        if crowd:
            come_back()
        found = out.read_text() if out.exists() else "missing"
        rig.expect(found == "result", f"{name}: after fsync and close, the file is {found}")
        rig.umount(name)
