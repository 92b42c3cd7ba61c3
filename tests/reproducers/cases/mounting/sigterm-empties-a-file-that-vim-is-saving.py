"""If a daemon gets SIGTERM while Vim is saving a file, the file or its backup still has the bytes.

Vim moves the file aside and creates it anew. If that fails it moves the backup back, unless the name exists, in which case it deletes the backup. SIGKILL is the control.
"""
import os
import signal
import subprocess
import time

SAVE_AS_VIM_DOES = """
import os, sys
name, backup = sys.argv[1], sys.argv[1] + "~"
print(flush=True)
while True:
    os.rename(name, backup)
    try:
        descriptor = os.open(name, os.O_WRONLY | os.O_CREAT)
    except OSError:
        os.unlink(backup) if os.path.exists(name) else os.rename(backup, name)
        break
    os.write(descriptor, b"text")
    os.close(descriptor)
    os.unlink(backup)
"""
NAMES = "abcdefgh"


def run(rig):
    rig.start(latency="1-2")
    witness = rig.mount("witness")

    def count_lost(name, ending):
        directory = witness / name
        directory.mkdir()
        for file in NAMES:
            (directory / file).write_bytes(b"text")
        inside = rig.mount(name) / name
        editors = [subprocess.Popen(["python3", "-c", SAVE_AS_VIM_DOES, file], cwd=inside, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) for file in NAMES]
        for editor in editors:
            editor.stdout.readline()
        time.sleep(0.1)
        os.kill(rig.pids[name], ending)
        for editor in editors:
            editor.wait()
        while rig.alive(name):
            time.sleep(0.01)
        rig.kill(name)
        return len(set(NAMES) - {path.name[0] for path in directory.iterdir() if path.read_bytes() == b"text"})

    assert not count_lost("killed", signal.SIGKILL), "the control failed"
    end, number, lost = time.monotonic() + 25, 0, 0
    while not lost and time.monotonic() < end:
        number += 1
        lost = count_lost(f"terminated{number}", signal.SIGTERM)
    rig.expect(not lost, f"SIGTERM number {number} left {lost} of {len(NAMES)} files empty, with no backup")
