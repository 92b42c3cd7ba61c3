"""Under a daemon in another pid namespace, a program that exits while it holds an `fcntl` lock file frees the lock before its other files are committed.

The next holder, on another mount, reads the old bytes. The kernel sends the same request for an exit as for a `close`, after which the program's other files
may be half written. A fix needs the kernel to tell the two apart. `flock` is safe, and is the control.
"""
import subprocess

from lock_files import is_handed_over


def run(rig):
    rig.start(latency="100")
    container = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    container.stdout.readline()
    b = rig.mount("b")
    contained = rig.mount("contained", prefix=("nsenter", f"--pid=/proc/{container.pid}/ns/pid_for_children"))
    assert is_handed_over(contained, b, "flock"), "the control failed"
    rig.expect(is_handed_over(contained, b, "write"), "the next holder found the old bytes")
