"""The close of a descriptor that wrote only before a rewrite began does not publish that."""
import os


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(b"saved")
    with open(a / "file", "r+b", 0) as earlier:
        if not os.environ.get("CONTROL"):
            earlier.write(b"S")
        os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    rig.expect((b / "file").read_bytes(), "another mount saw the rewrite empty")
    rig.kill("a")
    rig.expect((b / "file").read_bytes(), "a crash left the file empty")
