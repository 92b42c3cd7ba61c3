"""While a mount is upgraded, `copy_file_range` there finds every byte that another mount has synced."""
import os
import subprocess


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(b"x")
    command = "status" if os.environ.get("CONTROL") else "upgrade"
    upgrades = subprocess.Popen(["sh", "-ec", 'for n in 1 2 3 4 5 6; do sleep 0.7; "$@"; done', "-", rig.binary, command, b], env=rig.env, stdout=subprocess.DEVNULL)
    writer, source, target = os.open(a / "log", os.O_WRONLY), os.open(b / "log", os.O_RDONLY), os.open(b / "copy", os.O_WRONLY | os.O_CREAT)
    size, short = 1, 0
    while upgrades.poll() is None:
        size += os.pwrite(writer, b"x", size)
        os.fsync(writer)
        short += os.copy_file_range(source, target, 1, size - 1, size - 1) == 0
    assert upgrades.returncode == 0
    rig.expect(not short, f"after {short} of {size - 1} fsyncs, copy_file_range on the other mount said that the file ended before the synced byte")
