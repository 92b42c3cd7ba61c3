"""A kill or a lapse loses an append, and its mount stops. `stat` there shows the lost size only until another mount has appended and synced."""
import json
import os
import subprocess
import sys

from rig import sh

WRITER = "import os; os.write(os.open('log', os.O_WRONLY | os.O_APPEND), bytes(100)); print(flush=True), os.read(0, 1)"


def size(path):
    return int(sh("stat", "--format", "%s", path))


def run(rig):
    rig.start(latency="5")
    b = rig.mount("b")
    for fault in "kill", "lapse":
        a = rig.mount(fault, "--restart")
        address = json.loads(rig.tarn("status", a, "--json", check=True).stdout)["mounts"][-1]["address"]
        (b / "log").write_text("old")
        writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert writer.stdout.readline()
        if fault == "kill":
            rig.restart(fault)
            shown = size(a / "log")
            rig.expect(shown == 103, f"after the kill, stat gave {shown}")
        else:
            rig.pause(fault)
            rig.tarn("expel", rig.url, address.rpartition(":")[0], check=True, prefix=rig.host("control"))
            rig.resume(fault)
        writer.communicate()
        for added in 10, 1000:
            with open(b / "log", "ab", buffering=0) as file:
                file.write(bytes(added)), os.fsync(file.fileno())
            synced, shown = size(b / "log"), size(a / "log")
            rig.expect(shown == synced, f"after a {fault}, and another mount's sync of {synced} bytes, stat gave {shown}")
        (b / "log").unlink()
