"""`ls -l` on a healthy mount does not wait in turn for several mounts, whose daemons may not trace their callers, that have stalled together.

Each has a file of its own open, with an uncommitted write. The control is the same listing before the stall.
"""
import subprocess
import time

WRITER = "import os, sys, time; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'x'); print(flush=True); time.sleep(600)"


def run(rig):
    rig.start(latency="5")
    healthy, names = rig.mount("healthy"), "abcd"
    for name in names:
        mount = rig.mount(name, prefix=rig.without_tracing())
        subprocess.Popen(["python3", "-c", WRITER, mount / name], stdout=subprocess.PIPE).stdout.readline()

    def list_all():
        began = time.monotonic()
        subprocess.run(["ls", "-l", healthy], check=True, capture_output=True)
        return time.monotonic() - began

    time.sleep(2)  # for the new names to be stored
    control = list_all()
    for name in names:
        rig.pause(name)
    waited = list_all()
    for name in names:
        rig.resume(name)
    rig.expect(waited < control + 8, f"a listing on a healthy mount waited for {waited:.1f} s")
