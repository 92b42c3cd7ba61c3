"""On a volume with a fast log, a mount that keeps saving a file can go back to f13bc70f while its steward is of that release. LAST_TARN names a build of it."""
import os
import threading
import time


def run(rig):
    this = rig.binary
    last = os.environ.get("LAST_TARN", f"{this}-f13bc70f")
    rig.start("--log", "s3://logs/v")
    rig.binary = this if os.environ.get("CONTROL") else last
    rig.mount("steward")
    rig.binary = last
    b = rig.mount("b")
    rig.binary = this
    rig.tarn("upgrade", b, check=True)

    def work():
        while True:
            (b / "file").write_bytes(os.urandom(100))
            time.sleep(0.02)

    threading.Thread(target=work, daemon=True).start()
    time.sleep(3)
    rig.binary = last
    done = rig.tarn("upgrade", b)
    rig.expect(done.returncode == 0, f"the mount cannot go back: {done.stderr.strip()}")
