"""If a mount cannot reach the store when a closed file is unmapped, a healthy mount's `stat` of that file does not wait. The control is a file that is only mapped."""
import os
import threading

from late_mappings import SIZE, store


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    for name in "control", "unmapped":
        (a / name).write_bytes(b"o" * SIZE)
    store(a / "control")
    unmap = store(a / "unmapped", is_written_back=False)
    rig.cut("a", peers=False)
    unmap()
    for name in "control", "unmapped":
        stat = threading.Thread(target=os.stat, args=[b / name], daemon=True)
        stat.start(), stat.join(4)
        assert name != "control" or not stat.is_alive(), "the control failed"
        rig.expect(not stat.is_alive(), "a stat on a healthy mount had not returned after 4 s")
