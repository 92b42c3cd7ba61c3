"""Six programs on two mounts keep moving one directory among three parents, while another works inside it. A rename fails only with ENOENT."""
import contextlib
import os
import random
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for path in "p/work", "q", "r":
        (a / path).mkdir(parents=True)
    (a / "p/work/x").touch()
    inside, end, children = os.open(b / "p/work", os.O_PATH), time.monotonic() + 40, []

    def move(mount):
        if mount:
            os.rename(*(mount / parent / "work" for parent in random.sample("pqr", 2)))
        else:
            os.rename(*random.sample("xy", 2), src_dir_fd=inside, dst_dir_fd=inside)

    for mount in a, a, b, b, b, b, None:
        if not (child := os.fork()):
            try:
                while time.monotonic() < end:
                    with contextlib.suppress(FileNotFoundError):
                        move(mount)
            except OSError as error:
                os._exit(error.errno)
            os._exit(0)
        children.append(child)
    errors = {os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) for child in children} - {0}
    rig.expect(not errors, f"renames gave {[os.strerror(error) for error in errors]}")
