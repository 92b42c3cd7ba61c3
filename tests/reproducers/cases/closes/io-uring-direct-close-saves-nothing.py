"""A file that is opened, written and closed through one of io_uring's direct descriptors is durable when the close succeeds.

The control makes the same calls with an ordinary descriptor.
"""
import subprocess

from direct_descriptors import SOURCE


def run(rig):
    rig.start()
    b, save = rig.mount("b"), rig.compile(SOURCE)
    for kind in "ordinary", "direct":
        a = rig.mount(kind)
        (a / "crashed").write_bytes(b"old")
        subprocess.run([save, a / "crashed", kind], check=True)
        rig.kill(kind)
        is_saved = (b / "crashed").stat().st_size > 3
        assert kind == "direct" or is_saved, "the control failed"
        rig.expect(is_saved, "a crash lost a file whose close had succeeded")
