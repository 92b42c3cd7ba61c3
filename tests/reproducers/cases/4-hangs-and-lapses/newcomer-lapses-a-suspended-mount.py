"""A mount lapses after a stall of some seconds, if it was suspended before a long outage of the store and a new mount is the first to see that end.

The new mount finds an old head that lists a suspended writer, and gives it 1.5 s to answer. The outage is not waited for: the new mount
is told that the head is a minute old. Possible fix: record in the head for how long each writer has been suspended under a working
steward, and add each steward's share to that. A mount would then not need the head's age to give up a machine that has vanished.
"""
import email.utils
import os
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
        if written and (seconds := email.utils.parsedate_to_datetime(written).timestamp()) <= killed_at:
            headers = [*headers, ("last-modified", email.utils.formatdate(seconds - 60, usegmt=True))]
        return status, headers, body

    rig.start(latency="5")
    steward = rig.mount("steward")
    editor = subprocess.Popen([sys.executable, "-c", EDITOR, rig.mount("stalled") / "draft"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    editor.stdout.readline()
    rig.pause("stalled")
    os.listdir(steward), (steward / "draft").read_text()
    rig.kill("steward")
    killed_at = time.time()
    time.sleep(1.1)  # The store's times are whole seconds.
    (rig.mount("newcomer", env=rig.proxy(age)) / "other").write_text("")
    time.sleep(3)
    rig.resume("stalled")
    answer = editor.communicate("\n")[0].strip()
    rig.expect(answer == "saved", f"after a stall of some seconds, fsync gave: {answer}")
