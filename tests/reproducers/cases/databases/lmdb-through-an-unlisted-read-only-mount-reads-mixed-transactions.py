"""An LMDB reader takes no lock, and is not refused, if its `mountinfo` does not show that it has come through a read-only mount of the volume.

Kind: as-on-a-disk
Cause: a chroot below a mount hides that mount, a detached one is listed nowhere, and an overlay's descriptor names the overlay. The daemon then sees
    what it sees of a reader with `MDB_NOLOCK` on a writable mount.
Control: with CONTROL=1 the database is on the local disk, and each way reads mixed transactions there too.
"""
import os
import runpy
import subprocess
from pathlib import Path

from rig import sh

SOURCE = runpy.run_path(Path(__file__).with_name("lmdb-on-a-read-only-mount-reads-mixed-transactions.py"))["SOURCE"]
JAILED = r"""
#include <stdlib.h>
#include <unistd.h>
__attribute__((constructor)) static void enter_jail(void) { if (getenv("JAIL") && (chroot(".") || chdir("/"))) exit(1); }
"""
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}


def run(rig):
    rig.start(latency="5")
    program = rig.compile(SOURCE + JAILED, "-llmdb")
    for name in "local", "view", "empty", "merged":
        (rig.home / name).mkdir()
    root, view, merged = rig.home / "local" if os.environ.get("CONTROL") else rig.mount("a"), rig.home / "view", rig.home / "merged"
    sh("mount", "--bind", "-o", "ro", root, view)
    sh("mount", "-t", "overlay", "none", "-o", f"lowerdir={rig.home / 'empty'}:{root}", merged)
    ways = {
        "chroot": ([], view, {"JAIL": "1"}),
        "overlay": ([], merged, None),
        "detached": (["sh", "-c", f'umount -l {view} && exec "$@"', "-"], view, None),
    }
    for way, (prefix, through, env) in ways.items():
        (root / way).mkdir()
        writer = subprocess.Popen([program, root / way, "write"], **PIPES)
        assert writer.stdout.readline() == "committed\n"
        reader = subprocess.Popen([*prefix, program, "."], cwd=through / way, env=env, **PIPES)
        if (first := reader.stdout.readline()) == "refused: Device or resource busy\n":
            continue
        assert first == "begun\n"
        for _ in range(6):
            writer.stdin.write("\n")
            assert writer.stdout.readline() == "committed\n"
        others = reader.communicate("\n", timeout=60)[0].strip()
        rig.expect(others == "0", f"{way}: in one transaction, {others or 'some'} of 500 keys were wrong (status {reader.returncode})")
