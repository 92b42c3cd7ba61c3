"""A program that opens a file with O_TRUNC, syncs it, and writes no more than it held, succeeds on a volume that is over its quota
only by another mount's uncommitted writes."""
import os
import subprocess
import time

SIZE = 8 << 20
WRITER = f"import os, time; os.write(os.open('other', os.O_WRONLY | os.O_CREAT), bytes({SIZE})); print(flush=True); time.sleep(60)"


def run(rig):
    rig.start("--quota", "20MiB", latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(bytes(SIZE))
    # A program of its own, since each child of this one would commit the file as it closed it.
    with subprocess.Popen(["python3", "-c", WRITER], cwd=b, stdout=subprocess.PIPE) as writer:
        try:
            writer.stdout.readline()
            rig.tarn("quota", rig.url, "10MiB", check=True)
            time.sleep(2)
            with open(a / "file", "wb") as file:
                os.fsync(file.fileno())
                file.write(bytes(SIZE))
        except OSError as error:
            rig.expect(False, f"a rewrite of the same size failed: {error.strerror}")
        finally:
            writer.kill()
