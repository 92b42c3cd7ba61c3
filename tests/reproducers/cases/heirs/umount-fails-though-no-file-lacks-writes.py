"""After a restart, `tarn umount` succeeds if the lost writes were to a nameless file, or another mount has since rewritten or removed the file, or has reported the loss."""
import os
import signal
import subprocess
import time

WRITER = """
import os, sys
file = os.open("file", os.O_RDWR | os.O_CREAT)
os.fsync(file)
if sys.argv[1] == "nameless":
    os.unlink("file")
os.write(file, b"x"), print(flush=True), sys.stdin.read(), os._exit(0)
"""


def run(rig):
    rig.start(latency="2")
    for name, remedy in {"nameless": "true", "rewritten": "echo afresh >file", "reported": "sync file", "removed": "rm file"}.items():
        rig.url = f"s3://b/{name}"
        rig.tarn("create", rig.url, check=True)
        other, mount = rig.mount(f"other-{name}"), rig.mount(name, "--restart")
        writer = subprocess.Popen(["python3", "-c", WRITER, name], cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert writer.stdout.readline()
        if not os.environ.get("CONTROL"):
            os.kill(rig.pids[name], signal.SIGKILL)
        time.sleep(0.5), os.listdir(mount), writer.communicate()
        subprocess.run(["sh", "-c", remedy], cwd=other, capture_output=True, check=False)
        time.sleep(1)
        rig.expect(not rig.umount(name).returncode, f"it failed for a file that was {name}")
