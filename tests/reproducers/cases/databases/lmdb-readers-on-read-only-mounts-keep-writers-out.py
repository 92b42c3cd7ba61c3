"""LMDB's readers on several mounts with `--read-only` share a database. Writers are refused, even after an upgrade, until the last has ended or its daemon has."""
import runpy
import subprocess
import time
from pathlib import Path

SOURCE = runpy.run_path(Path(__file__).with_name("lmdb-reader-on-a-read-only-mount-dies-between-transactions.py"))["SOURCE"]


def run(rig):
    rig.start(latency="5")
    program, a, b, c = rig.compile(SOURCE, "-llmdb"), rig.mount("a"), rig.mount("b", "--read-only"), rig.mount("c", "--read-only")

    def write(value):
        return subprocess.run([program, a, value], check=False).returncode == 0

    def start_reading(mount, value):
        reader = subprocess.Popen([program, mount], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert reader.stdout.readline() == f"{value}\n"
        return reader

    assert write("old")
    readers = [start_reading(mount, "old") for mount in (b, b, c)]
    rig.tarn("upgrade", c, check=True)
    for reader in readers:
        if not rig.expect(not write("new"), "a writer was let in beside a reader"):
            return
        rig.expect(reader.communicate("\n", timeout=45)[0] == "old\n", f"a reader failed, with status {reader.returncode}")
    for value in map(str, range(100, 120)):
        if not rig.expect(write(value), "a writer was refused after the last reader had ended"):
            return
        start_reading(b, value).communicate()

    reader = start_reading(b, value)
    rig.kill("b")
    deadline = time.monotonic() + 45
    while not write("end") and rig.expect(time.monotonic() < deadline, "a killed mount still keeps writers out"):
        time.sleep(0.2)
    reader.kill()
