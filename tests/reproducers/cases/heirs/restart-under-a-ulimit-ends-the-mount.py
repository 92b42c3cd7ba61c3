"""Under `ulimit -f` of 100 MB, a killed daemon gets an heir, though a mapped file of 28 MB has been rewritten several times."""
import mmap
import os
import signal
import time

SIZE = 28 << 20


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a", "--restart", prefix=[] if os.environ.get("CONTROL") else ["prlimit", f"--fsize={100 << 20}"])
    (a / "file").write_bytes(b"o" * SIZE)
    with open(a / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        for value in b"123":
            pages[::4096] = bytes([value]) * (SIZE // 4096)
            pages.flush()
    time.sleep(1)
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    try:
        (a / "next").write_text("text")
    except OSError as error:
        rig.expect(False, f"after the kill, a save gave `{error.strerror}`: {rig.log('a').splitlines()[-1]}")
