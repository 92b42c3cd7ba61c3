"""A mount with `--read-only` is paused for 35 s just after one LMDB reader has come and gone. No program has written or locked anything, so it does not lapse."""
import runpy
import subprocess
import time
from pathlib import Path

TIMEOUT = 150
SOURCE = runpy.run_path(Path(__file__).with_name("lmdb-reader-on-a-read-only-mount-dies-between-transactions.py"))["SOURCE"]


def run(rig):
    rig.start()
    program, a, b = rig.compile(SOURCE, "-llmdb"), rig.mount("a"), rig.mount("b", "--read-only")
    subprocess.run([program, a, "old"], check=True)
    (a / "file").touch()
    reader = subprocess.Popen([program, b], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert reader.stdout.readline() == "old\n"
    time.sleep(2)
    subprocess.run([program, b], input=b"", check=True)
    rig.pause("b")
    time.sleep(35)
    rig.resume("b")
    time.sleep(2)
    found = reader.communicate("\n", timeout=45)[0]
    rig.expect(found == "old\n", f"the reader of a database that nobody writes gave {found!r}, with status {reader.returncode}")
    rig.expect(subprocess.run(["flock", "-s", b / "file", "true"], check=False).returncode == 0, "a shared lock is refused")
    rig.expect(subprocess.run([program, b], input=b"", check=False).returncode == 0, "a new reader is refused")
    rig.expect("has lapsed" not in rig.log("b"), "the mount has lapsed")
    rig.expect((done := rig.umount("b")).returncode == 0, done.stderr.strip())
