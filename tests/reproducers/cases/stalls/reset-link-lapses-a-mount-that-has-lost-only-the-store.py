"""A mount that can reach its steward but not the store keeps its unsynced writes though their connection is reset."""
import os
import subprocess
import time

from rig import sh

WRITER = """
import os, sys
os.write(file := os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"work")
print(flush=True)
input()
try:
    os.fsync(file)
except OSError as error:
    print(error.strerror)
"""


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")  # noqa: F841
    writer = subprocess.Popen(["python3", "-c", WRITER, b / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert writer.stdout.readline()
    time.sleep(2)
    rig.cut("b", peers=False)
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        sh(*rig.host("b"), "nft", "table ip blip { chain i { type filter hook input priority 0; ip saddr 10.200.0.2 meta l4proto tcp reject with tcp reset; }; }")
        time.sleep(1)
        sh(*rig.host("b"), "nft", "delete table ip blip")
    time.sleep(40)
    rig.heal("b")
    time.sleep(3)
    said = writer.communicate("\n")[0].strip()
    rig.expect(not said and "has lapsed" not in rig.log("b"), f"the mount lapsed, and fsync said `{said}`")
