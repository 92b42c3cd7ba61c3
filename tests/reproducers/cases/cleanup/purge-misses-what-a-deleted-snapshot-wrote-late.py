"""A purge leaves nothing of what a stalled `tarn snapshot` has stored after its snapshot was deleted."""
import json
import os
import signal
import subprocess
import threading
import time

from late_puts import BRIEF_SIGNATURES


def run(rig):
    rig.start(latency="1-3", store_flags=BRIEF_SIGNATURES)
    a, secret = rig.mount("a"), os.urandom(3000)
    rig.refuse("operator")
    (a / "secret").write_bytes(secret)
    is_paused, first = threading.Event(), threading.Lock()

    def hook(method, path, headers, forward):
        reply = forward()
        if method == "PUT" and "/v/pin/" in path and not is_paused.is_set():
            # A spare copy of the PUT must not stop the command again, after it has been resumed.
            if first.acquire(blocking=False):
                time.sleep(0.3)
                command.send_signal(signal.SIGSTOP)
                is_paused.set()
            is_paused.wait()
        return reply

    command = subprocess.Popen([*rig.host("operator"), rig.binary, "snapshot", rig.url, "s"], env=rig.env | rig.proxy(hook))
    assert is_paused.wait(30)
    if os.environ.get("CONTROL"):
        command.send_signal(signal.SIGCONT)
        command.wait()
    rig.tarn("snapshot", rig.url, "s", "--delete", check=True)
    command.send_signal(signal.SIGCONT)
    command.wait()

    def holders():
        return [str(path.relative_to(rig.home)) for path in (rig.home / "store").rglob("*.o") if secret in path.read_bytes()]

    (a / "secret").unlink()
    rig.umount("a").check_returncode()
    rig.tarn("gc", rig.url, check=True)
    pins = json.loads(rig.tarn("history", rig.url, "--purge", "--yes", "--json", check=True).stdout)["pins_left_by_purge"]
    rig.expect(not holders(), f"the purge succeeded with {pins} pins, but the secret is in {holders()}")
    rig.tarn("destroy", rig.url, "--yes", check=True)
    rig.expect(not holders(), "it is still there after destroy")
