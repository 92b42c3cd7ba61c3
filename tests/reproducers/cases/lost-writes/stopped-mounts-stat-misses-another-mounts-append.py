"""Two mounts append to a log, and one syncs. The other is killed, or lapses, and so loses its append and stops. A `stat` there gives the synced size."""
import json
import os
import subprocess
import sys

from rig import sh

WRITER = "import os; os.write(os.open('log', os.O_WRONLY | os.O_APPEND), bytes(100)); print(flush=True), os.read(0, 1)"


def run(rig):
    rig.start(latency="5")
    b = rig.mount("b")
    for fault in "kill", "lapse":
        a = rig.mount(fault, "--restart")
        address = json.loads(rig.tarn("status", a, "--json", check=True).stdout)["mounts"][-1]["address"]
        (b / "log").write_text("old")
        writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert writer.stdout.readline()
        rig.pause(fault)
        if fault == "lapse":
            rig.tarn("expel", rig.url, address.rpartition(":")[0], check=True, prefix=rig.host("control"))
        with open(b / "log", "ab", buffering=0) as file:
            file.write(bytes(1000)), os.fsync(file.fileno())
        rig.restart(fault) if fault == "kill" else rig.resume(fault)
        writer.communicate()
        synced, shown = (int(sh("stat", "--format", "%s", point / "log")) for point in (b, a))
        rig.expect(shown == synced, f"after a {fault}, and another mount's sync of {synced} bytes, stat gave {shown}")
        (b / "log").unlink()
