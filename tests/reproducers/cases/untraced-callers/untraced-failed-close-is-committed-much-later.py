"""When a long cut from the store ends, a rewrite that failed half-way does not replace its file, though the daemon cannot inspect its `close`.

Nor does a failed write land in a file that another mount has rewritten meanwhile. The control is a daemon that sees the call.
"""
import time

from lock_files import start

TIMEOUT = 300
WRITER = """
import contextlib, os, sys
is_rewrite = sys.argv[1].endswith("rewrite")
file = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC * is_rewrite)
print(flush=True)
sys.stdin.read()
with contextlib.suppress(OSError):
    os.lseek(file, 0 if is_rewrite else 100, os.SEEK_SET)
    for _ in range(600 if is_rewrite else 6):
        os.write(file, b"x" * (1 << 20))
try:
    os.close(file)
except OSError:
    os._exit(3)
"""


def run(rig):
    rig.start(latency="5")
    b = rig.mount("b")
    names = [f"{daemon}-{how}" for daemon in ("seen", "untraced") for how in ("write", "rewrite")]
    writers = []
    for name in names:
        (b / name).write_text("old" * 100)
        mount = rig.mount(name, prefix=rig.without_tracing() if name.startswith("untraced") else ())
        writers.append(start(WRITER, mount / name))
    for name, writer in zip(names, writers):
        rig.cut(name, peers=False)
        writer.stdin.close()
    assert all(writer.wait() == 3 for writer in writers), "a close did not fail"
    time.sleep(50)
    for name in "seen-write", "untraced-write":
        (b / name).write_text("confirmed")
    before = [(b / name).read_bytes() for name in names]
    for name in names:
        rig.heal(name)
    time.sleep(10)
    for name, old in zip(names, before):
        rig.umount(name)
        new = (b / name).read_bytes()
        rig.expect(new == old, f"{name}: {len(old)} confirmed bytes became {len(new)}, beginning {new[:12]}")
