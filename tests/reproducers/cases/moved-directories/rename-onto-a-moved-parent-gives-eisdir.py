"""Renaming a file onto its own directory gives ENOTEMPTY, though this mount and another have both been moving directories on its path.

The call's two lookups of a moved directory can find two nodes, and the kernel then misses that the target holds the source.
"""
import errno
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "p").mkdir(), (a / "q").mkdir(), (a / "p/file").touch()
    subprocess.Popen(["python3", "-c", "import os\nwhile True: os.rename('p/file', 'q/file'), os.rename('q/file', 'p/file')"], cwd=a)
    end = time.monotonic() + 25

    def play(top):
        parents = dict.fromkeys("vwxyz", top)
        path = lambda name: name if name == top else f"{path(parents[name])}/{name}"
        for name in parents:
            (b / path(name)).mkdir(parents=True), (b / path(name) / "file").touch()
        while time.monotonic() < end and not rig.findings:
            name, parent = random.choice("vwxyz"), random.choice([top, *parents])
            if name not in path(parent).split("/"):
                mover = random.choice([a, b, b])
                os.rename(mover / path(name), mover / path(parent) / name)
                parents[name] = parent
            directory = a / path(random.choice("vwxyz"))
            try:
                os.rename(directory / "file", directory)
                rig.expect(False, "a file replaced its own directory")
            except OSError as error:
                rig.expect(error.errno == errno.ENOTEMPTY, f"the rename gave {errno.errorcode[error.errno]}")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(play, "01234567"))
