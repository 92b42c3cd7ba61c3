"""A worker that is cut off appends a body to a draft, and dies. Another mount syncs the draft and renames it over a saved file, with no error. Only the header is left.

Kind: lost-data
Cause: `Writes::survey_end` (fs/src/write/survey.rs) does without a mark that it cannot set, so that a log goes on through an outage.
Fix: wait for the mark, or keep one for as long as the descriptor. journal/other-mounts-view-of-lost-writes.md says what each costs.
CONTROL=1 cuts nothing.
"""
import contextlib
import os
import subprocess
import sys

WRITER = """
import os
draft = os.open("draft", os.O_WRONLY | os.O_APPEND)
print(flush=True), os.read(0, 1)
os.write(draft, b"body\\n")
print(flush=True), os.read(0, 1)
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_text("old\n")
    (a / "draft").write_text("header\n")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert writer.stdout.readline()
    if not os.environ.get("CONTROL"):
        rig.cut("a")
    writer.stdin.write(b"\n")
    assert writer.stdout.readline()
    rig.kill("a")
    with contextlib.suppress(OSError):
        os.fsync(os.open(b / "draft", os.O_RDONLY))
        (b / "draft").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old\n", "header\nbody\n"), f"the saved file has become {found!r}")
