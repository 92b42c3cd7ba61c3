"""The heir of a daemon that was killed with 64,000 written files open needs less processor time than it took to write them."""
import os

from crowds import hold_files, processor_seconds

TIMEOUT = 600


def run(rig):
    writers = hold_files(rig, 8, 8000, "os.write(file, b'new')", "--restart")
    writing = processor_seconds(rig.pids["a"])
    rig.restart("a")
    os.stat(rig.home / "a" / "0")
    inheriting = processor_seconds(rig.pids["a"])
    print(writing, inheriting, len(writers))
    rig.expect(inheriting < writing, f"the heir took {inheriting:.0f} s, and the writes had taken {writing:.0f} s")
    rig.kill("a")
