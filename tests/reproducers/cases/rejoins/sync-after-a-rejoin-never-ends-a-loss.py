"""After a rejoin, a failed `sync FILE` lets every mount rename the file, though its writer's old descriptor is open."""
import os
import subprocess
import time

from lost_extensions import rejoin

WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), b'new'); print(flush=True); sys.stdin.read()"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--rejoin")
    (b / "log").write_text("old")
    writer = subprocess.Popen(["python3", "-c", WRITER, a / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    time.sleep(0.5)
    rig.pause("a")
    time.sleep(34)
    rig.resume("a")
    rejoin(rig)
    if os.environ.get("CONTROL") == "1":
        writer.communicate()
        time.sleep(1)
    assert subprocess.run(["sync", a / "log"], check=False, timeout=60).returncode
    for mount in a, b:
        try:
            (mount / "log").rename(mount / "log.1").rename(mount / "log")
        except OSError as error:
            rig.expect(False, f"after `sync FILE` had failed, the rename on {mount.name} gave {error.strerror}")
