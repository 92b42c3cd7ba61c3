"""`tarn agent stop-mounts` stops and awaits mounts that lie inside one another."""
import os
import subprocess
import time

WRITER = """
import os, sys, time
for path in sys.argv[1:]:
    os.write(os.open(path, os.O_WRONLY), b"new")
print(flush=True)
time.sleep(600)
"""


def run(rig):
    rig.start(latency="2")
    socket = rig.home / "agent/socket"
    subprocess.Popen([rig.binary, "agent", "--socket", socket, "--listen", "0.0.0.0:7400-7499", "--cache-dir", rig.home / "cache",
                      "--log-file", rig.home / "daemons.log"], env=rig.env, stderr=subprocess.DEVNULL)
    rig.env["TARN_AGENT"] = str(socket)
    while rig.tarn("agent", "list").returncode:
        time.sleep(0.1)
    # The order is as good as random. Of six mounts in one another, only one order in 720 is right.
    names, files, point = [f"m{number}" for number in range(6)], [], rig.home
    for name in names:
        point = (rig.home if os.environ.get("CONTROL") else point) / name
        point.mkdir()
        rig.tarn("create", f"s3://b/{name}", check=True)
        rig.tarn("mount", f"s3://b/{name}", point, "--pid-file", rig.home / f"{name}.pid", check=True)
        rig.pids[name] = int((rig.home / f"{name}.pid").read_text())
        (point / "file").write_text("old")
        files.append(point / "file")
    subprocess.Popen(["python3", "-c", WRITER, *files], stdout=subprocess.PIPE).stdout.readline()

    done = rig.tarn("agent", "stop-mounts")
    time.sleep(3)
    left = [name for name in names if rig.alive(name)]
    for name in names:
        rig.tarn("export", f"s3://b/{name}", rig.home / f"{name}.saved", check=True)
    unsaved = [name for name in names if (rig.home / f"{name}.saved/file").read_text() != "new"]
    rig.expect(not left and not unsaved, f"stop-mounts exited with {done.returncode}, but {left} still run, and {unsaved} have not saved a write")
