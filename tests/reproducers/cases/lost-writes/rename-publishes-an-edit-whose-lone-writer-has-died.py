"""A volume's only mount is killed just after the first write to a draft that has bytes. The next mount syncs that and renames it over a saved file, without that write.

Kind: lost-data
Promise: docs/semantics.md, "On every mount, a loss refuses two calls with `EIO`: a `rename` or an exchange that would put the file in the place of another".
Cause: a lone mount has no keeper, and its write waits for its mark to be stored only if the file was found empty. A shell's `>` meets the same, since it closes a duplicate first.
Fix: have every such mark wait for the store. That was tried, and doubles the time of a save in place. See journal/other-mounts-view-of-lost-writes.md.
CONTROL=1 has a second mount, which keeps the mark.
"""
import contextlib
import os
import subprocess
import sys

WRITER = "import os; os.write(os.open('draft', os.O_WRONLY), b'new\\n'); print(flush=True), os.read(0, 1)"


def run(rig):
    rig.start(latency="5")
    if os.environ.get("CONTROL"):
        rig.mount("keeper")
    a = rig.mount("a")
    (a / "draft").write_text("---\n")
    (a / "file").write_text("old\n")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    rig.kill("a")
    b = rig.mount("b")
    with contextlib.suppress(OSError):
        os.fsync(os.open(b / "draft", os.O_RDONLY))
        (b / "draft").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old\n", "new\n"), f"the saved file has become {found!r}")
