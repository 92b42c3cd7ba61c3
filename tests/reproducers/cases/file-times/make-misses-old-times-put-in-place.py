"""`make` ends up building from the new source, if a mount stalls just after it has put in place something whose times Tarn may not move.

That is a directory that is renamed into place, a symbolic link that is swapped, or a file with a chosen time, as from `rsync -t`.
"""
import contextlib
import os
import subprocess
import threading


def directory(top):
    os.rename(top / "1", top / "0"), os.rename(top / "2", top / "1")


def link(top):
    os.symlink("2", top / "next"), os.rename(top / "next", top / "src")


def chosen_time(top):
    os.rename(top / "2/in", top / "1/in")


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    builder = rig.mount("builder")
    for change in directory, link, chosen_time:
        name = change.__name__
        top = rig.mount(name, env=held) / name
        for version in "12":
            (top / version).mkdir(parents=True)
            (top / version / "in").write_text(version)
        os.symlink("1", top / "src")
        if change is chosen_time:
            os.utime(top / "2/in", ns=((top / "2/in").stat().st_mtime_ns + 1,) * 2)
        (top / "Makefile").write_text("out: src/in\n\tcp $< $@\n")
        may_store.clear()
        change(top)
        rig.pause(name)
        subprocess.run(["make", "-sC", builder / name], check=True)
        may_store.set()
        rig.resume(name)
        with contextlib.suppress(OSError):
            (top / "afterwards").write_text("")
        subprocess.run(["make", "-sC", builder / name], check=True)
        source, built = ((builder / name / file).read_text() for file in ("src/in", "out"))
        rig.expect(built == source, f"{name}: make leaves version {built} in the output of version {source}")
        rig.umount(name)
