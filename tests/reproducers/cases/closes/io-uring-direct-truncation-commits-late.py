"""A file that is only emptied through one of io_uring's direct descriptors is empty after the close and a crash. The control has an ordinary one."""
import subprocess
import time

from direct_descriptors import SOURCE

ONLY_EMPTIES = SOURCE.replace("O_WRONLY", "O_WRONLY | O_TRUNC").replace("bytes[8 << 20]", "bytes[0]")


def run(rig):
    rig.start(latency="5")
    empty, dead = rig.compile(ONLY_EMPTIES), set()
    for kind in "ordinary", "direct":
        def delay(method, path, headers, forward, kind=kind):
            time.sleep(0.5 * (method == "PUT" and "/log/" in path))
            return None if kind in dead else forward()

        rig.tarn("create", url := f"s3://b/{kind}", check=True)
        path = rig.mount(kind, url=url, env=rig.proxy(delay)) / "file"
        path.write_bytes(b"old")
        subprocess.run([empty, path, kind], check=True)
        dead.add(kind), rig.kill(kind)
        is_saved = (rig.mount(f"after-{kind}", url=url) / "file").stat().st_size == 0
        assert kind == "direct" or is_saved, "the control failed"
        rig.expect(is_saved, "a crash lost a truncation whose close had succeeded")
