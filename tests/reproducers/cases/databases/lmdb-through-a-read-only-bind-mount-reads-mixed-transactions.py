"""LMDB takes no lock through a read-only bind mount, so it is refused there. Readers through a writable one are not, even with `MDB_NOLOCK`."""
import errno
import runpy
import subprocess
from pathlib import Path

from rig import sh

SCENE = runpy.run_path(Path(__file__).with_name("lmdb-reader-on-a-read-only-mount-dies-between-transactions.py"))


def run(rig):
    rig.start(latency="5")
    program, a, read = rig.compile(SCENE["SOURCE"], "-llmdb"), rig.mount("a"), SCENE["read"]
    subprocess.run([program, a, "old"], check=True)
    for options, expected in ("ro", errno.EBUSY), ("rw", "old\n"):
        (bound := rig.home / options).mkdir()
        sh("mount", "--bind", "-o", options, a, bound)
        rig.expect((found := read(program, bound)) == expected, f"through a bind mount with {options}, the reader gave {found!r}")
    rig.expect((found := read(program, a, {"NOLOCK": "1"})) == "old\n", f"a reader with locks of its own gave {found!r}")
