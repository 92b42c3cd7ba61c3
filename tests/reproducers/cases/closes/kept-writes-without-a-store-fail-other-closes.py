"""A mount that is cut off from the store alone, and keeps over 4 MiB of writes for a release, can still close other files.

Here the daemon cannot inspect the `close` that failed. The control is a daemon that sees it, and so throws the writes away after 80 s.
"""
import time

from lock_files import start

TIMEOUT = 240
WRITER = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY)
print(flush=True)
sys.stdin.read()
os.write(file, os.urandom(6 << 20))
try:
    os.close(file)
except OSError:
    os._exit(3)
"""


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    mounts = {"seen": rig.mount("seen"), "untraced": rig.mount("untraced", prefix=rig.without_tracing())}
    for name, mount in mounts.items():
        (mount / name).write_text("old")
    writers = [start(WRITER, mount / name) for name, mount in mounts.items()]
    for name, writer in zip(mounts, writers):
        rig.cut(name, peers=False)
        writer.stdin.close()
    assert all(writer.wait() == 3 for writer in writers), "a close did not fail"
    time.sleep(50)
    for name, mount in mounts.items():
        try:
            (mount / f"small-{name}").write_text("text")
        except OSError as error:
            rig.expect(False, f"{name}: a small write failed: {error.strerror}")
