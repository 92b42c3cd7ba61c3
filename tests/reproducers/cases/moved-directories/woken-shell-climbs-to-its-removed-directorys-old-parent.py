"""A shell sits in a directory on a dormant mount. Another mount moves it, changes its mode and removes it. The shell then sees the old mode, and `..` leads to the old parent.

Kind: wrong-answer
Needs: plain use (a compaction during the sleep)
Promise: 195, "Every promise holds across such a sleep", with 11, "no mount sees the earlier state", and 306, "Its `..` follows".
Cause: read, not traced. `Sleep::begin` (fs/src/sleep.rs) keeps each held directory's attributes as they were then, and `inode::load` shows those remains,
    with their parent, once the directory has been reclaimed.
Fix: none tried. The last attributes have gone by then, so `..` could only fail, with ENOENT or ESTALE, and that would fail the common case too.
Seen: 4 of 4 runs; the control, whose mount is awake, held in 2 of 2.
"""
import os
import subprocess

from sleepers import await_sleep


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "old/work").mkdir(parents=True)
    (a / "old/in-old").touch()
    shell = subprocess.Popen(["sh", "-c", "read go; stat -c %a .; ls .."], cwd=a / "old/work", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if not os.environ.get("CONTROL"):
        await_sleep(rig, a)
    subprocess.run(["sh", "-ec", "mkdir new; touch new/in-new; mv old/work new; chmod 700 new/work; rmdir new/work"], cwd=rig.mount("b"), check=True)
    rig.umount("b")
    rig.tarn("gc", rig.url, check=True)
    found = shell.communicate("\n", timeout=60)[0].split()
    rig.expect(found == ["700", "in-new"], f"its mode and the listing of .. are {found}")
