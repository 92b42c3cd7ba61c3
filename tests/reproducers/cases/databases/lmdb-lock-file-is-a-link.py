"""An LMDB database's `lock.mdb` is a symbolic link to a file of another name in the volume. When processes on two mounts open the database
at once, every key whose transaction succeeded is there afterwards. The second mount may be refused. (Needs liblmdb-dev.)
"""
import runpy
import subprocess
from pathlib import Path

SOURCE = runpy.run_path(Path(__file__).with_name("lmdb-two-mounts.py"))["SOURCE"]


def run(rig):
    rig.start(latency="5")
    program, a, b = rig.compile(SOURCE, "-llmdb"), rig.mount("a"), rig.mount("b")
    for name in "first", "second", "third":
        (a / name).mkdir()
        (a / name / "lock.mdb").symlink_to(f"../{name}.state")
        subprocess.run([program, a / name], check=True)
        writers = [subprocess.Popen([program, mount / name, key], stdout=subprocess.PIPE) for mount, key in zip([a, b], "xy")]
        committed = {key for writer in writers for key in writer.communicate(timeout=60)[0].split()}
        found = set(subprocess.run([program, a / name], stdout=subprocess.PIPE, timeout=60).stdout.split())
        assert committed, "nobody could use the database"
        rig.expect(committed <= found, f"{len(committed - found)} of {len(committed)} committed keys are gone")
