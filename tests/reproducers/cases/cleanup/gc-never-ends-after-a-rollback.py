"""`tarn gc` stalls, and the volume is rolled back meanwhile. The gc must end."""
import os
import signal
import subprocess
import threading

TIMEOUT = 240
PATIENCE = 150


def run(rig):
    stalled = threading.Event()

    def hook(method, path, headers, forward):
        reply = forward()
        if method == "PUT" and "/index/" in path and not stalled.is_set():
            gc.send_signal(signal.SIGSTOP)
            stalled.set()
        return reply

    rig.start(latency="2")
    rig.tarn("snapshot", rig.url, "start", check=True)
    gc = subprocess.Popen([rig.binary, "gc", rig.url], env=rig.env | rig.proxy(hook), stderr=subprocess.DEVNULL)
    assert stalled.wait(30)
    if os.environ.get("CONTROL"):
        rig.tarn("gc", rig.url, check=True)
    else:
        rig.tarn("rollback", rig.url, "--to", "start", check=True)
    gc.send_signal(signal.SIGCONT)
    try:
        gc.wait(PATIENCE)
    except subprocess.TimeoutExpired:
        rig.expect(False, f"tarn gc is still waiting after {PATIENCE} s")
