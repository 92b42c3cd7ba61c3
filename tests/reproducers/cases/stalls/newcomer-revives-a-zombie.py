"""A writer that has been cut off for 40 s lapses, also if the steward is a newcomer that came late in that time.

On another volume, the machine of the only writer has vanished for good, and the first `tarn gc` frees the file that it had removed.
"""
import os
import subprocess
import sys
import time

TIMEOUT = 170
EDITOR = """
import os, sys
draft = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
os.fsync(draft), os.write(draft, b"unsaved"), print(flush=True), input()
try:
    os.fsync(draft), print("saved")
except OSError as error:
    print(error.strerror)
"""


def stored_bytes(rig):
    return sum(file.stat().st_size for file in (rig.home / "store").rglob("*") if file.is_file())


def run(rig):
    rig.start("--keep", "off", latency="5")
    rig.tarn("create", "s3://b/vanished", check=True)
    zombie, vanished = rig.mount("zombie"), rig.mount("vanished", url="s3://b/vanished")
    (vanished / "large").write_bytes(os.urandom(20 << 20))
    os.unlink(vanished / "large"), (vanished / "small").write_text("")
    editor = subprocess.Popen([sys.executable, "-c", EDITOR, zombie / "draft"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    editor.stdout.readline()
    rig.cut("zombie"), rig.cut("vanished"), rig.kill("vanished")
    time.sleep(35)
    assert stored_bytes(rig) > 20 << 20, "the file was freed before its machine vanished"
    (rig.mount("newcomer") / "other").write_text("")
    rig.tarn("gc", "s3://b/vanished", check=True, prefix=rig.host("newcomer"))
    time.sleep(5)
    rig.heal("zombie")
    answer = editor.communicate("\n")[0].strip()
    rig.expect(answer == "Input/output error", f"on a mount that had been cut off for 40 s, and replaced, fsync gave: {answer}")
    stored = stored_bytes(rig)
    rig.expect(stored < 10 << 20, f"after a gc, a volume whose only large file was removed holds {stored >> 20} MiB")
