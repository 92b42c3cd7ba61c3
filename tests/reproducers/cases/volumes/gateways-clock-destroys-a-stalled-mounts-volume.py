"""A volume's only mount stalls for 20 s. `tarn destroy` must refuse it, even through a gateway whose clock makes the head look old."""
import email.utils
import threading
import time


def run(rig):
    def gateway(method, path, headers, forward):
        status, headers, body = forward()
        return status, [*headers, ("Date", email.utils.formatdate(time.time() + 90, usegmt=True))], body

    rig.start(latency="2")
    (rig.mount("a") / "file").write_text("text")
    rig.pause("a")
    stall = threading.Timer(20, rig.resume, ["a"])
    stall.start()
    done = rig.tarn("destroy", rig.url, "--yes", env=rig.proxy(gateway))
    stall.join()
    rig.expect("it is mounted" in done.stderr, f"a stalled mount's volume was not refused: {done.stderr}")
