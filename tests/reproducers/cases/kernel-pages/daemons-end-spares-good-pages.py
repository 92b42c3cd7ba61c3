"""Pages that cannot go out of date outlast their daemon: those of a snapshot, and those of a running program's own file."""
import mmap
import os
import shutil
import signal
import subprocess
import time


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "file").write_bytes(b"old")
    shutil.copy(shutil.which("cat"), a / "cat")
    rig.tarn("snapshot", rig.url, "kept", check=True)
    for blow in signal.SIGTERM, signal.SIGKILL:
        live, snapshot = f"live-{blow}", f"snapshot-{blow}"
        cat = subprocess.Popen(rig.mount(live) / "cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        cat.stdin.write(b"1")
        assert cat.stdout.read(1) == b"1"
        pages = mmap.mmap(os.open(rig.mount(snapshot, url=f"{rig.url}@kept") / "file", os.O_RDONLY), 3, prot=mmap.PROT_READ)
        assert pages[:] == b"old"
        for name in live, snapshot:
            os.kill(rig.pids[name], blow)
            while rig.alive(name):
                time.sleep(0.05)
        time.sleep(2)
        cat.stdin.write(b"2")
        rig.expect(cat.stdout.read(1) == b"2", f"a program did not outlive {blow.name}")
        if not (child := os.fork()):
            os._exit(pages[:] != b"old")
        rig.expect(os.waitpid(child, 0)[1] == 0, f"a snapshot's mapping did not outlive {blow.name}")
