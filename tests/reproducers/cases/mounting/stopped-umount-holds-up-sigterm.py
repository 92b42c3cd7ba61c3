"""A `tarn umount` is stopped, as by Ctrl-Z, while it waits for a busy mount. The daemon must still obey SIGTERM within the 10 s that Docker
gives it, and save what was written to files that are still open.
"""
import os
import signal
import subprocess
import time

WRITER = "import os, sys, time; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'text'); print(); time.sleep(100)"


def run(rig, is_stopped=True):
    rig.start(latency="2")
    mount = rig.mount("a")
    subprocess.Popen(["python3", "-uc", WRITER, mount / "file"], stdout=subprocess.PIPE).stdout.readline()
    command = subprocess.Popen([rig.binary, "umount", mount], env=rig.env)
    time.sleep(1)
    if is_stopped:
        command.send_signal(signal.SIGSTOP)
    os.kill(rig.pids["a"], signal.SIGTERM)
    deadline = time.monotonic() + 10
    while rig.alive("a") and time.monotonic() < deadline:
        time.sleep(0.1)
    rig.expect(not rig.alive("a"), "the daemon still ran 10 s after SIGTERM")
    rig.kill("a")
    rig.expect((rig.mount("b") / "file").read_text() == "text", "what was written is lost")
