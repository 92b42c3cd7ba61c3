"""A mount that comes back from a stall does not take away a file that another mount opened for writing just as that was cut off.

One mount removes a file, and stalls before that is stored. A second loses its network, and a program there opens the file at once.
The first is back before the second. What the program then writes and closes is at the file's path.
"""
import contextlib
import os
import subprocess
import threading

WRITER = 'read word; exec 3> "$0"; read word; echo new >&3; exec 3>&-'


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    steward, remover, opener = rig.mount("steward"), rig.mount("remover", env=held), rig.mount("opener")
    (remover / "out").write_text("old")
    writer = subprocess.Popen(["bash", "-c", WRITER, opener / "out"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    may_store.clear()
    os.unlink(remover / "out")
    rig.pause("remover")
    (opener / "out").exists()
    rig.cut("opener")
    writer.stdin.write(b"open\n")
    may_store.set()
    rig.resume("remover")
    with contextlib.suppress(OSError):
        (remover / "afterwards").write_text("")
    rig.heal("opener")
    writer.communicate(b"write\n")
    rig.expect((steward / "out").exists() and (steward / "out").read_text() == "new\n", "the program's bytes are not at the file's path")
