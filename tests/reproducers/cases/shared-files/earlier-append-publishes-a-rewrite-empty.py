"""A rewrite that begins within a second of another descriptor's append is not seen empty, nor left so by a crash."""
import os
import time


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "history").write_bytes(b"saved\n")
    appender = os.open(a / "history", os.O_WRONLY | os.O_APPEND)
    os.write(appender, b"line\n")
    time.sleep(1.5 if os.environ.get("CONTROL") else 0.7)
    os.open(a / "history", os.O_WRONLY | os.O_TRUNC)
    time.sleep(0.5)
    rig.expect((b / "history").read_bytes(), "another mount saw the rewrite empty")
    rig.kill("a")
    rig.expect((b / "history").read_bytes(), "a crash left the file empty")
