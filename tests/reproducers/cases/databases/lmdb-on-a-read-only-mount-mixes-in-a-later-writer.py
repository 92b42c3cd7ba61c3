"""LMDB reads an idle database on a mount with read-only keys, which can keep no writer out. If another mount then writes to it, even after an upgrade, the reader gets SIGBUS and no mixed answer."""
import runpy
import signal
import subprocess
from pathlib import Path

SOURCE = runpy.run_path(Path(__file__).with_name("lmdb-on-a-read-only-mount-reads-mixed-transactions.py"))["SOURCE"]


def run(rig):
    rig.start(latency="5")
    program, a, b = rig.compile(SOURCE, "-llmdb"), rig.mount("a"), rig.mount("b", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})

    def use(*arguments, rounds=1):
        return subprocess.run([program, *arguments], input="\n" * (rounds - 1), capture_output=True, text=True, check=True).stdout

    assert use(a, "write") == "committed\n"
    reader = subprocess.Popen([program, b], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert reader.stdout.readline() == "begun\n"
    assert use(b) == "begun\n0\n"
    rig.tarn("upgrade", b, check=True)
    assert use(a, "write", rounds=6) == "committed\n" * 6
    others = reader.communicate("\n", timeout=60)[0].strip()
    rig.expect(others == "0" or reader.returncode == -signal.SIGBUS, f"{others or 'some'} of 500 keys were wrong (status {reader.returncode})")
    rig.expect(use(b) == "begun\n0\n", "a new reader is refused")
