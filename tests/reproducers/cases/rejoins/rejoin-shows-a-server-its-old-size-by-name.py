"""After a lapse has lost a worker's writes, a `stat` by name shows the size that they gave the file, until the worker has heard of that."""
import contextlib
import os
import time

from lost_extensions import extend


def run(rig):
    rig.start(latency="2")
    _, a = rig.mount("b"), rig.mount("a")
    (a / "table").write_bytes(b"saved")
    table = extend(a)
    rig.pause("a"), time.sleep(34), rig.resume("a")
    rig.tarn("rejoin", a, check=True)
    rig.expect((size := (a / "table").stat().st_size) == 14, f"of 14 bytes, it was shown {size}")
    with contextlib.suppress(OSError):
        os.close(table)
    rig.expect((size := (a / "table").stat().st_size) == 5, f"once its close had failed, it was shown {size} bytes of 5")
