"""Once a run has exited with 0, its output to a file on another mount is saved, even if a program that it left behind shares that output."""
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    rig.tarn("create", "s3://b/workspace", check=True)
    workspace, reader, writer = rig.mount("workspace", url="s3://b/workspace"), rig.mount("reader"), rig.mount("writer")
    launcher = [] if os.environ.get("CONTROL") else [rig.binary, "run", workspace, "--"]
    build = ["sh", "-c", "sleep 60 & sleep 0.5; /bin/echo done"]
    subprocess.run(["bash", "-c", 'exec "$@" > "$0"', writer / "report", *launcher, *build], check=True, timeout=30)
    rig.expect((reader / "report").read_text() == "done\n", "after a status of 0, another mount sees an empty file")
    rig.kill("writer")
    rig.expect((reader / "report").read_text() == "done\n", "it is empty after a crash")
