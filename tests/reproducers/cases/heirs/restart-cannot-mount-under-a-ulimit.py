"""A mount with `--restart` starts, is restarted and is upgraded under a `ulimit -f` of 1 GB, and under a `ulimit -v` of 4 GB."""
import os
import signal


def run(rig):
    rig.start(latency="2")
    for name, limit in ("fsize", 10**9), ("as", 4 * 10**9):
        try:
            point = rig.mount(name, "--restart", prefix=["prlimit", f"--{name}={limit}"])
        except RuntimeError as error:
            rig.expect(False, f"under a limit on {name}: {error}")
            continue
        with open(point / name, "wb", buffering=0) as file:
            file.write(b"one"), os.fsync(file)
            os.kill(rig.pids[name], signal.SIGKILL)
            while rig.alive(name):
                pass
            file.write(b" two")
            rig.tarn("upgrade", point, check=True)
        rig.expect((point / name).read_bytes() == b"one two", f"under a limit on {name}, the file is wrong")
