"""Under a daemon that may not trace its callers, another mount sees the writes to a file whose direct descriptor io_uring has just closed."""
import subprocess

from direct_descriptors import SOURCE


def run(rig):
    rig.start()
    b, a, save = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing()), rig.compile(SOURCE)
    (a / "file").write_bytes(b"old")
    subprocess.run([save, a / "file", "direct"], check=True)
    rig.expect((b / "file").stat().st_size > 3, "another mount saw the old size after the close")
