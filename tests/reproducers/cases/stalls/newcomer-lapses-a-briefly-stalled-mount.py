"""A mount that stalls for 5 s just as a long outage of the store ends keeps its unsaved writes, also if a new mount reaches the store first.

The outage is not waited for. All that it leaves behind is an old head, so the new mount is told that the head is a minute old.
"""
import email.utils
import subprocess
import sys
import time

EDITOR = """
import os, sys
draft = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
os.fsync(draft), os.write(draft, b"unsaved"), print(flush=True), input()
try:
    os.fsync(draft), print("saved")
except OSError as error:
    print(error.strerror)
"""


def run(rig):
    def age(method, path, headers, forward):
        status, headers, body = forward()
        written = next((value for key, value in headers if key.lower() == "last-modified"), None)
        if written and (seconds := email.utils.parsedate_to_datetime(written).timestamp()) <= paused_at:
            headers = [*headers, ("last-modified", email.utils.formatdate(seconds - 60, usegmt=True))]
        return status, headers, body

    rig.start(latency="5")
    editor = subprocess.Popen([sys.executable, "-c", EDITOR, rig.mount("stalled") / "draft"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    editor.stdout.readline()
    rig.pause("stalled")
    paused_at = time.time()
    time.sleep(1.1)  # The store's times are whole seconds.
    (rig.mount("newcomer", env=rig.proxy(age)) / "other").write_text("")
    time.sleep(2)
    rig.resume("stalled")
    answer = editor.communicate("\n")[0].strip()
    rig.expect(answer == "saved", f"after a stall of some seconds, fsync gave: {answer}")
