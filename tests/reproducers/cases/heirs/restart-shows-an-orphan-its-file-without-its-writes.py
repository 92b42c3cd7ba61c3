"""After a kill has lost a server's writes, a forked worker whose parent has ended is not shown the file without them."""
from lost_extensions import kill_daemon, mount_with_table, start_looker

SERVER = """
import os, signal
has_written, tell = os.pipe()
if os.fork():
    os.wait()
    os.pwrite(os.open("table", os.O_RDWR), b" and more", 5)
    os.write(tell, b".")
    signal.pause()
if os.fork():
    os._exit(0)
os.read(has_written, 1), os.read(0, 1)
print("written", flush=True)
"""


def run(rig):
    orphan = start_looker(mount_with_table(rig), SERVER)
    assert orphan() == "written"
    kill_daemon(rig)
    rig.expect((seen := orphan()) in ("saved and more", "EIO"), f"the orphan read {seen!r}")
